package compat

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// noMatch is what a proxy answers for a subject that matches no key.
const noMatch = "no-match"

// Both programs look up the header Subject and return the value in the body.
const (
	haproxyMapConfig = `defaults
    mode http
    timeout connect 5s
    timeout client 30s
    timeout server 30s
frontend edge
    bind %s
    http-request return content-type text/plain lf-string "%%[req.fhdr(subject),%s(%s,` + noMatch + `)]"
`
	nginxMapConfig = `daemon off;
master_process off;
pid nginx.pid;
events {}
http {
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    %s
    server { listen %s; %s }
}
`
)

// mapTest compares proxies that have loaded a rendered prefix with Epilog's lookups.
type mapTest struct {
	*testcluster.Cluster
	t      *testing.T
	client *client.Client
	random *rand.Rand
}

func startMapTest(t *testing.T, program string) *mapTest {
	requireProgram(t, program)
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	return &mapTest{cluster, t, cluster.NewClient(), rand.New(rand.NewPCG(1, 2))}
}

// drawText joins from 1 to maxCount random parts.
func (m *mapTest) drawText(maxCount int, parts ...string) string {
	var text strings.Builder
	for range 1 + m.random.IntN(maxCount) {
		text.WriteString(parts[m.random.IntN(len(parts))])
	}
	return text.String()
}

// storeKeys stores keys under prefix with values that look like syntax, or are empty.
func (m *mapTest) storeKeys(prefix string, keys []string) map[string]string {
	values := map[string]string{}
	var ops []client.Op
	for i, key := range keys {
		syntax := m.drawText(4, `"`, `'`, `\`, `\n`, ";", " #", "{", "}", "%[src]", "é", "~", "default", "  ", ",")
		values[key] = fmt.Sprint(strings.TrimSpace(syntax), i)
		if i%20 == 0 {
			values[key] = ""
		}
		ops = append(ops, client.Op{Kind: client.OpPut, Key: prefix + key, Value: []byte(values[key])})
	}
	_, err := m.client.Txn(m.t.Context(), client.Txn{Ops: ops})
	testutil.RequireNoError(m.t, err)
	return values
}

// renderPrefix returns the path of a new file, and what the command logged.
func (m *mapTest) renderPrefix(prefix, format string, arguments ...string) (path, log string) {
	return m.renderWithExitCode(0, prefix, format, arguments...)
}

func (m *mapTest) renderWithExitCode(exitCode int, prefix, format string, arguments ...string) (path, log string) {
	path = filepath.Join(m.t.TempDir(), "rendered.map")
	command := []string{"render", "--once", "--prefix", prefix, "--format", format, "--output", path}
	return path, m.RequireExit(exitCode, "", append(command, arguments...)...).Stderr
}

func (m *mapTest) startHAProxy(converter, mapPath string) (address string) {
	address = testcluster.FormatAddress(testcluster.ReservePorts(m.t))
	config := m.WriteFile("haproxy.cfg", fmt.Sprintf(haproxyMapConfig, address, converter, mapPath))
	return m.startProxy(address, "haproxy", "-db", "-f", config)
}

func (m *mapTest) startNginx(settings, block, mapPath string) (address string) {
	lookup := fmt.Sprintf("%s $http_subject $answer { default %s; include %s; }", block, noMatch, mapPath)
	return m.startNginxWithDirectives(settings+lookup, "return 200 $answer;")
}

func (m *mapTest) startNginxWithDirectives(httpDirectives, serverDirectives string) (address string) {
	address = testcluster.FormatAddress(testcluster.ReservePorts(m.t))
	config := m.WriteFile("nginx.conf", fmt.Sprintf(nginxMapConfig, httpDirectives, address, serverDirectives))
	return m.startProxy(address, "nginx", "-e", "stderr", "-p", m.t.TempDir(), "-c", config)
}

func (m *mapTest) startProxy(address, program string, arguments ...string) string {
	startProgram(m.t, nil, program, arguments...)
	testcluster.WaitUntil(m.t, program+" listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return address
}

// compareAnswers asks the proxy at address about each subject.
func (m *mapTest) compareAnswers(name, address string, subjects []string, findExpected func(string) string) {
	m.t.Helper()
	var matchCount, errorCount int
	for _, subject := range subjects {
		request, err := http.NewRequestWithContext(m.t.Context(), http.MethodGet, "http://"+address, nil)
		testutil.RequireNoError(m.t, err)
		request.Header.Set("Subject", subject)
		response, err := testutil.HTTPClient.Do(request)
		testutil.RequireNoError(m.t, err)
		actual, err := io.ReadAll(response.Body)
		response.Body.Close()
		testutil.RequireNoError(m.t, err)
		expected := findExpected(subject)
		if !strings.Contains(expected, noMatch) {
			matchCount++
		}
		if string(actual) != expected {
			m.t.Errorf("%s answers %.100q for %.100q, expected %.100q", name, actual, subject, expected)
			errorCount++
		}
		if errorCount == 5 {
			return
		}
	}
	if matchCount == 0 || matchCount == len(subjects) {
		m.t.Errorf("%s: %d of %d subjects match, expected both matches and misses", name, matchCount, len(subjects))
	}
}

func (m *mapTest) getPageValue(page client.Page, err error) string {
	testutil.RequireNoError(m.t, err)
	if len(page.Items) == 0 {
		return noMatch
	}
	return string(page.Items[0].Value)
}

func (m *mapTest) lookUpExactKey(subject string) string {
	return m.getPageValue(m.client.Read(m.t.Context(), []string{"routes/" + subject}))
}

// drawRoutes returns keys that overlap and look like syntax, and subjects for them.
func (m *mapTest) drawRoutes(extraKeys ...string) (keys, subjects []string) {
	parts := []string{
		"shop", "Shop", "api", ".", "/", ".example.com", "*", "~", `\`, `"`, ";", "$x", "{", "(", "é", "É", "x#",
		strings.Repeat("long", 12),
	}
	keys = slices.Concat(extraKeys, []string{
		"default", "DEFAULT", "include", "hostnames", "volatile", "~.*", `\Q`, `\t`,
		"*.example.com", ".example.com", "example.com", "shop.example.com",
		strings.Repeat("k", 46), strings.Repeat("k", 47), strings.Repeat("k", 4000),
	})
	for range 500 {
		keys = append(keys, m.drawText(3, parts...)+m.drawText(3, parts...))
	}
	for _, key := range keys {
		subjects = append(subjects,
			key, key+m.drawText(2, parts...), m.drawText(2, parts...)+key, m.drawText(4, parts...))
	}
	return keys, subjects
}

func TestHAProxyMapsAgreeWithLookups(t *testing.T) {
	m := startMapTest(t, "haproxy")
	keys, subjects := m.drawRoutes()
	values := m.storeKeys("routes/", keys)
	path, _ := m.renderPrefix("routes/", "haproxy-map")
	m.compareAnswers("map", m.startHAProxy("map", path), subjects, m.lookUpExactKey)
	m.compareAnswers("map_beg", m.startHAProxy("map_beg", path), subjects, func(subject string) string {
		return m.getPageValue(m.client.MatchPrefix(t.Context(), "routes/", subject))
	})
	m.compareAnswers("map_end", m.startHAProxy("map_end", path), subjects, findLongestMatch(values, strings.HasSuffix))
	m.compareAnswers("map_sub", m.startHAProxy("map_sub", path), subjects, findLongestMatch(values, strings.Contains))
}

func TestHAProxyWordMapsReturnTheLongestKey(t *testing.T) {
	m := startMapTest(t, "haproxy")
	for _, test := range [][2]string{{"map_dom", "."}, {"map_dir", "/"}} {
		converter, delimiter := test[0], test[1]
		drawWords := func(maxCount int) string {
			words := strings.Fields(m.drawText(maxCount, "a ", "ab ", "shop ", "com ", "example "))
			return strings.Join(words, delimiter)
		}
		var keys, subjects []string
		for range 60 {
			keys = append(keys, drawWords(3)+delimiter+drawWords(1))
		}
		for range 1000 {
			subjects = append(subjects, drawWords(6))
		}
		values := m.storeKeys(converter+"/", keys)
		path, _ := m.renderPrefix(converter+"/", "haproxy-map")
		containsWords := func(subject, key string) bool {
			return strings.Contains(delimiter+subject+delimiter, delimiter+key+delimiter)
		}
		m.compareAnswers(converter, m.startHAProxy(converter, path), subjects, findLongestMatch(values, containsWords))
	}
}

func TestHAProxyMapTreatsNetworksAsText(t *testing.T) {
	m := startMapTest(t, "haproxy")
	keys := []string{"192.0.2.1", "192.0.2.1/32", "192.0.2.15", "::/8"}
	values := m.storeKeys("text/", keys)
	path, _ := m.renderPrefix("text/", "haproxy-map")
	for _, converter := range []string{"map_str", "map_sub"} {
		m.compareAnswers(converter, m.startHAProxy(converter, path), append([]string{"192.0.2.2"}, keys...),
			findLongestMatch(values, strings.Contains))
	}
}

// findLongestMatch returns a lookup of the longest matching key, or the lowest of
// several. It stands in for the match types that Epilog does not have.
func findLongestMatch(values map[string]string, isMatch func(subject, key string) bool) func(string) string {
	return func(subject string) string {
		longest, answer := "", noMatch
		for key, value := range values {
			if (len(key) > len(longest) || len(key) == len(longest) && key < longest) && isMatch(subject, key) {
				longest, answer = key, value
			}
		}
		return answer
	}
}

func TestNginxMapAgreesWithLookups(t *testing.T) {
	m := startMapTest(t, "nginx")
	keys, subjects := m.drawRoutes("a b", "#a", "")
	for _, key := range keys {
		subjects = append(subjects, strings.ToUpper(key))
	}
	values := m.storeKeys("routes/", keys)
	findExpected := func(subject string) string {
		// nginx ignores ASCII case, unless that would make two keys equal.
		variants := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keys))), func(key string) bool {
			return len(key) != len(subject) || foldASCIICase(key) != foldASCIICase(subject)
		})
		if _, isKey := values[subject]; !isKey && len(variants) == 1 {
			subject = variants[0]
		}
		return m.lookUpExactKey(subject)
	}
	path, log := m.renderPrefix("routes/", "nginx-map", "--nginx-ignore-case")
	m.compareAnswers("map with default settings", m.startNginx("", "map", path), subjects, findExpected)

	advice := regexp.MustCompile(`map_hash_bucket_size (\d+);`).FindStringSubmatch(log)
	if advice == nil {
		t.Fatalf("log = %q, expected a value for map_hash_bucket_size", log)
	}
	path, log = m.renderPrefix("routes/", "nginx-map", "--nginx-ignore-case", "--nginx-bucket-size", advice[1])
	if strings.Contains(log, "WARN") {
		t.Errorf("log = %q, expected no warning after following the advice", log)
	}
	m.compareAnswers("map with "+advice[0], m.startNginx(advice[0], "map", path), subjects, findExpected)
}

func (m *mapTest) renderNginxBlocks(source, bucketSize string) (httpDirectives string) {
	path, _ := m.renderPrefix("routes/", "nginx-map", "--nginx-bucket-size", bucketSize,
		"--nginx-source", source, "--nginx-variable", "answer", "--nginx-default", noMatch)
	return fmt.Sprintf("map_hash_bucket_size %s; include %s;", bucketSize, path)
}

func TestNginxBlocksMatchTheCaseOfEveryKey(t *testing.T) {
	m := startMapTest(t, "nginx")
	keys, subjects := m.drawRoutes("a b", "#a", "")
	for _, key := range keys {
		subjects = append(subjects, strings.ToUpper(key), strings.ToLower(key))
	}
	m.storeKeys("routes/", keys)
	for _, bucketSize := range []string{"64", "4096"} {
		address := m.startNginxWithDirectives(m.renderNginxBlocks("$http_subject", bucketSize), "return 200 $answer;")
		m.compareAnswers("blocks with buckets of "+bucketSize, address, subjects, m.lookUpExactKey)
	}
}

func TestNginxBlocksKeepTheCapturesOfALocation(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.storeKeys("routes/", []string{"empty", "/sale", "Tenant1"})
	address := m.startNginxWithDirectives(m.renderNginxBlocks("$http_subject", "64"),
		`location ~ ^/([^/]*)/(x)?(3)(4)(5)(6)(7)(8)([^/]*) { return 200 "$1,$9 $answer $1,$2,$3$4$5$6$7$8$9"; }`)
	subjects := []string{"/sale", "/SALE", "Tenant1", "tenant1", "empty", "EMPTY", "other", ""}
	m.compareAnswers("blocks", address+"/a%0Ab/3456789%0A", subjects, func(subject string) string {
		return "a\nb,9\n " + m.lookUpExactKey(subject) + " a\nb,,3456789\n"
	})
}

func TestNginxBlocksKeepTheCapturesInABackgroundCacheUpdate(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("put", "routes/Tenant1", "blue")
	answers := map[string]string{"Tenant1": "blue", "tenant1": noMatch, "other": noMatch}
	requestCounts := map[string]*atomic.Int64{"Tenant1": {}, "tenant1": {}, "other": {}}
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		subject := request.URL.RawQuery
		if actual, expected := request.Header.Get("Result"), answers[subject]+" a.png"; actual != expected {
			t.Errorf("the backend received %q for %q, expected %q", actual, subject, expected)
		}
		requestCounts[subject].Add(1)
	}))
	t.Cleanup(backend.Close)
	address := m.startNginxWithDirectives(
		m.renderNginxBlocks("$args", "64")+"proxy_cache_path cache keys_zone=edge:1m;",
		`location ~ ^/img/(.*)$ {
			proxy_cache edge; proxy_cache_valid 1s; proxy_cache_use_stale updating; proxy_cache_background_update on;
			proxy_set_header Result "$answer $1"; proxy_pass `+backend.URL+"; }")
	testcluster.WaitUntil(t, "nginx has updated each cache entry", func() bool {
		isUpdated := true
		for subject, requestCount := range requestCounts {
			url := "http://" + address + "/img/a.png?" + subject
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			testutil.RequireNoError(t, err)
			response, err := testutil.HTTPClient.Do(request)
			testutil.RequireNoError(t, err)
			response.Body.Close()
			isUpdated = isUpdated && requestCount.Load() > 1
		}
		return isUpdated
	})
}

func TestNginxBlocksKeepACaptureThatContainsTheRequestID(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("put", "routes/Tenant1", "blue")
	address := m.startNginxWithDirectives(m.renderNginxBlocks("$args", "64"),
		`rewrite ^/upload/(.*)$ /store/$request_id/$1 last;
		location ~ ^/store/(.*)$ { add_header Result "$answer $1"; return 204; }`)
	response, err := testutil.HTTPClient.Get("http://" + address + "/upload/a.png?Tenant1")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if actual := response.Header.Get("Result"); !regexp.MustCompile(`^blue \w{32}/a\.png$`).MatchString(actual) {
		t.Errorf("Result = %q, expected the value, the request ID and the file name", actual)
	}
}

func foldASCIICase(text string) string {
	return regexp.MustCompile(`[A-Z]+`).ReplaceAllStringFunc(text, strings.ToLower)
}

// drawNetworks returns nested networks of both families, and addresses in and around them.
func (m *mapTest) drawNetworks() (keys, subjects []string) {
	keys = strings.Fields("::/1 ::/8 ::/80 ::1 ::fffe:0:0/96 64.0.0.0/2 10.9.9.9 10.9.9.9/32 " +
		"2001:db8::9 2001:db8::9/128")
	// The special-purpose ranges of RFC 6890.
	keys = append(keys, strings.Fields("0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 "+
		"192.0.0.0/24 192.0.0.0/29 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 "+
		"203.0.113.0/24 224.0.0.0/4 240.0.0.0/4 255.255.255.255/32 ::/128 ::1/128 64:ff9b::/96 100::/64 2001::/23 "+
		"2001::/32 2001:2::/48 2001:db8::/32 2001:10::/28 2002::/16 fc00::/7 fe80::/10 ff00::/8")...)
	subjects = strings.Fields("::1 ::2 ::fffe:1:1 ::1:0:0:1 100::1 8000::1 ::ffff:9.9.9.9 9.9.9.9 0.0.0.0 65.1.1.1 " +
		"255.255.255.255 255.255.255.254 10.9.9.9 ::ffff:10.9.9.9 2001:db8::9 2001:DB8:0::9")
	drawAddress := func() netip.Addr {
		base := []string{"10.0.0.0", "192.0.2.0", "2001:db8::", "fd00::"}[m.random.IntN(4)]
		bytes := netip.MustParseAddr(base).AsSlice()
		for range 3 {
			bytes[len(bytes)/4+m.random.IntN(len(bytes)*3/4)] ^= 1 << m.random.IntN(8)
		}
		address, _ := netip.AddrFromSlice(bytes)
		return address
	}
	for range 500 {
		address := drawAddress()
		network := netip.PrefixFrom(address, address.BitLen()-m.random.IntN(address.BitLen()*5/8)).Masked()
		keys = append(keys, network.String(), drawAddress().String())
		subjects = append(subjects, address.String(), network.Addr().Prev().String(), drawAddress().String())
	}
	return keys, subjects
}

func (m *mapTest) lookUpAddress(subject string) string {
	return m.getPageValue(m.client.MatchCIDR(m.t.Context(), "block/", netip.MustParseAddr(subject)))
}

// invalidNetworkKeys would stop a proxy from starting, or match although Epilog's lookup does not.
var invalidNetworkKeys = []string{"9.9.9.9/8", "::ffff:9.9.9.9", "8000:0::/16", "default", "include", "9.0.0.0-9.9.9.9"}

func TestHAProxyIPMapAgreesWithLookups(t *testing.T) {
	m := startMapTest(t, "haproxy")
	keys, subjects := m.drawNetworks()
	m.storeKeys("block/", keys)
	m.RequireSuccess("guard", "set", "--prefix", "block/", "--exact-keys")
	m.storeKeys("block/", invalidNetworkKeys)
	path, _ := m.renderWithExitCode(9, "block/", "haproxy-ip-map")
	m.compareAnswers("haproxy-ip-map", m.startHAProxy("map_ip", path), subjects, m.lookUpAddress)
}

func TestHAProxyIPMapIgnoresEmbeddedIPv4Addresses(t *testing.T) {
	m := startMapTest(t, "haproxy")
	m.storeKeys("block/", []string{"2001:db8::/32", "192.0.2.0/24", "10.0.0.1"})
	m.storeKeys("all/", []string{"2001:db8::/32", "0.0.0.0/0"})
	subjects := strings.Fields("192.0.2.7 ::ffff:192.0.2.7 2002:c000:207::1 ::192.0.2.7 10.0.0.1 ::a00:1 9.9.9.9")
	for _, prefix := range []string{"block/", "all/"} {
		path, _ := m.renderPrefix(prefix, "haproxy-ip-map")
		m.compareAnswers(prefix, m.startHAProxy("map_ip", path), subjects, func(subject string) string {
			return m.getPageValue(m.client.MatchCIDR(t.Context(), prefix, netip.MustParseAddr(subject)))
		})
	}
}

func TestNginxGeoAgreesWithLookups(t *testing.T) {
	m := startMapTest(t, "nginx")
	keys, subjects := m.drawNetworks()
	m.RequireSuccess("guard", "set", "--prefix", "block/", "--exact-keys")
	m.storeKeys("block/", append(keys, invalidNetworkKeys...))
	_, err := m.client.Put(t.Context(), "block/10.9.9.9", []byte("$remote_addr"))
	testutil.RequireNoError(t, err)
	path, _ := m.renderWithExitCode(9, "block/", "nginx-geo")
	m.compareAnswers("geo", m.startNginx("", "geo", path), subjects, m.lookUpAddress)
}
