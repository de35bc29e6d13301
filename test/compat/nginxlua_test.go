package compat

import (
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	luaModulesDirectory = "/usr/lib/nginx/modules"
	// luaLookupServer answers with the result of the call that the header Subject encodes, as METHOD,ARGUMENT,...
	// or with "error: " and the message. The method pair reads two keys, and yields in between.
	luaLookupServer = `init_worker_by_lua_block { require("epilog").follow_prefix { prefix = "p/", %s } }
server { listen 8080; location / { content_by_lua_block {
    local method, first, second = ngx.var.http_subject:match("^(.-),(.-),(.*)$")
    first, second = ngx.unescape_uri(first), ngx.unescape_uri(second)
    local is_answered, result = pcall(function()
        local rules = require("epilog").get_rules("p/")
        if method == "pair" then
            local value = rules:get_value(first)
            ngx.sleep(0.002)
            return tostring(value) .. " " .. tostring(rules:get_value(second))
        end
        local value, key = rules[method](rules, first, second)
        return value and (key and key .. "=" or "") .. value or "` + noMatch + `"
    end)
    ngx.print(is_answered and result or "error: " .. result)
} } }`
)

// startLuaProxy runs nginx with one process, so that one answer stands for the proxy.
// The server of httpDirectives must listen on 8080, which is replaced.
func (m *mapTest) startLuaProxy(httpDirectives string) (address string) {
	return m.startLuaProxyIn(m.t.TempDir(), httpDirectives)
}

func (m *mapTest) startLuaProxyIn(directory, httpDirectives string) (address string) {
	address = testcluster.FormatAddress(testcluster.ReservePorts(m.t))
	config := filepath.Join(directory, "nginx.conf") // One path makes them one instance, as in a reload.
	testutil.RequireNoError(m.t, os.WriteFile(config, fmt.Appendf(nil, `load_module %[1]s/ndk_http_module.so;
		load_module %[1]s/ngx_http_lua_module.so; daemon off; master_process off; pid nginx.pid; events {}
		http { access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
		uwsgi_temp_path temp; scgi_temp_path temp; lua_package_path "%s/lua/?.lua;;"; %s }`,
		luaModulesDirectory, repositoryRoot, strings.Replace(httpDirectives, "listen 8080", "listen "+address, 1)),
		0o600))
	return m.startProxy(address, "nginx", "-e", "stderr", "-p", directory, "-c", config)
}

// startLuaLookups runs luaLookupServer with further options of follow_prefix.
func (m *mapTest) startLuaLookups(options string, endpoints ...string) (address string) {
	return m.startLuaProxy(fmt.Sprintf(luaLookupServer,
		fmt.Sprintf(`endpoints = {"%s"}, %s`, strings.Join(endpoints, `", "`), options)))
}

func formatSiteOption(name string) string { return fmt.Sprintf("site = %q", name) }

func encodeLookup(method, first, second string) string {
	return method + "," + url.QueryEscape(first) + "," + url.QueryEscape(second)
}

func waitForLuaValue(t *testing.T, address, key, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprintf("nginx answers %q for %s", expected, key), func() bool {
		return strings.Contains(fetchValue(address, encodeLookup("get_value", key, "")), expected)
	})
}

func TestLuaModuleAnswersAsTheNodeAfterRandomTransactions(t *testing.T) {
	m := startMapTest(t, "nginx")
	drawRoute := func() string { return m.drawText(4, "a", "b", "/", "é", "\xff", "\x00", `"`, " ") }
	describePage := func(page client.Page, err error) string {
		testutil.RequireNoError(t, err)
		if len(page.Items) == 0 {
			return noMatch
		}
		return page.Items[0].Key + "=" + string(page.Items[0].Value)
	}
	var address string
	var subjects []string
	expectedAnswers := map[string]func() string{}
	for round := range 8 {
		for i := range 12 {
			var ops []client.Op
			for range 1 + m.random.IntN(8) {
				network, inside := m.drawNetwork()
				route, other := drawRoute(), drawRoute()
				key := []string{"p/block/" + network, "p/routes/" + route}[m.random.IntN(2)]
				switch choice := m.random.IntN(30); {
				case choice < 3:
					ops = append(ops, client.Op{Kind: client.OpDelete, Key: key})
				case choice == 3:
					ops = append(ops, client.Op{Kind: client.OpDeletePrefix, Key: key[:len(key)-1]})
				case choice == 4 && route < other:
					ops = append(ops,
						client.Op{Kind: client.OpDeleteRange, Key: "p/routes/" + route, End: "p/routes/" + other})
				default:
					values := []string{"", "\xfe", fmt.Sprint(round, i)}
					ops = append(ops, buildPut(key, values[min(m.random.IntN(9), 2)]))
				}
				if m.random.IntN(4) > 0 {
					continue
				} else if !strings.Contains(inside, ":") && i%2 == 0 {
					inside = "::ffff:" + inside
				}
				subjects = append(subjects, encodeLookup("match_cidr", "p/block/", strings.ToUpper(inside)),
					encodeLookup("match_prefix", "p/routes/", route+other))
				expectedAnswers[subjects[len(subjects)-2]] = func() string {
					return describePage(m.client.MatchCIDR(t.Context(), "p/block/", netip.MustParseAddr(inside)))
				}
				expectedAnswers[subjects[len(subjects)-1]] = func() string {
					return describePage(m.client.MatchPrefix(t.Context(), "p/routes/", route+other))
				}
			}
			_, err := m.client.Txn(t.Context(), client.Txn{Ops: ops})
			testutil.RequireNoError(t, err)
		}
		marker := []client.Op{buildPut("p/round", fmt.Sprint("round-", round))}
		switch round {
		case 1: // The first rounds reach it by the scan.
			address = m.startLuaLookups("", m.Nodes[0].HTTP)
		case 4: // Each of these transactions makes it scan again.
			marker = append(marker, buildPut("p/large", strings.Repeat("x", 5<<20)))
		case 6:
			for _, first := range []string{"a/", "b/", "//", "éa", "éb", "aa"} {
				marker = append(marker, client.Op{Kind: client.OpDeletePrefix, Key: "p/routes/" + first})
			}
		}
		_, err := m.client.Txn(t.Context(), client.Txn{Ops: marker})
		testutil.RequireNoError(t, err)
		if address != "" {
			waitForLuaValue(t, address, "p/round", fmt.Sprint("round-", round))
			m.compareAnswers("nginx", address, subjects, func(subject string) string {
				return expectedAnswers[subject]()
			})
		}
	}
}

func TestLuaModuleNeverShowsPartOfATransaction(t *testing.T) {
	m := startMapTest(t, "nginx")
	address := m.startLuaLookups("", m.Nodes[0].HTTP)
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprint(i))
	}
	waitUntilServed := func() { waitForLuaValue(t, address, "p/0", "0") }
	checkTransactionsUnderLoad(t, m.client, "p/", keys, waitUntilServed, func(index int) []string {
		return strings.Fields(fetchValue(address, encodeLookup("pair", "p/"+keys[index], "p/"+keys[50])))
	}, true)
}

func TestLuaModuleFailsOverAndKeepsItsRules(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	m := &mapTest{Cluster: cluster, t: t, client: cluster.NewClient(cluster.Nodes[0])}
	voter, first, second := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	putValue := func(value string) {
		_, err := m.client.Put(t.Context(), "p/a", []byte(value))
		testutil.RequireNoError(t, err)
	}
	putValue("started")
	address := m.startLuaLookups(formatSiteOption(first.Name), first.HTTP, second.HTTP, voter.HTTP)
	strict := m.startLuaLookups("max_staleness = 6", first.HTTP)
	waitForLuaValue(t, address, "p/a", "started")
	waitForLuaValue(t, strict, "p/a", "started")

	testutil.RequireNoError(t, cluster.SetIsolated(first.Name, true))
	second.Signal(syscall.SIGSTOP)
	waitForLuaValue(t, strict, "p/a", "over the max_staleness")
	putValue("failed-over")
	waitForLuaValue(t, address, "p/a", "failed-over")

	// Only the stale node is left, which must not take the rules back.
	voter.Kill()
	second.Kill()
	late := m.startLuaLookups(formatSiteOption(second.Name), second.HTTP, first.HTTP)
	waitForLuaValue(t, late, "p/a", "started")
	if actual := fetchValue(address, encodeLookup("get_value", "p/a", "")); actual != "failed-over" {
		t.Errorf("nginx answers %q beside a stale node, expected its last rules", actual)
	}
	testcluster.StartNodes(t, voter)
	testutil.RequireNoError(t, cluster.SetIsolated(first.Name, false))
	putValue("recovered")
	for _, proxy := range []string{address, strict, late} {
		waitForLuaValue(t, proxy, "p/a", "recovered")
	}
}

func TestLuaModuleKeepsItsSiteAfterAFailover(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	m := &mapTest{Cluster: cluster, t: t, client: cluster.NewClient(cluster.Nodes[0])}
	own, other := cluster.Nodes[1], cluster.Nodes[2]
	putOverrides := func(version string) {
		for _, site := range []string{own.Name, other.Name} {
			_, err := m.client.Txn(t.Context(), client.Txn{
				Ops: []client.Op{buildPut("p/a", site+version)}, Only: []string{"site=" + site},
			})
			testutil.RequireNoError(t, err)
		}
	}
	m.RequireSuccess("put", "p/a", "base", "--wait")
	address := m.startLuaLookups(formatSiteOption(own.Name), own.HTTP, other.HTTP)
	waitForLuaValue(t, address, "p/a", "base")
	putOverrides("-first")
	waitForLuaValue(t, address, "p/a", own.Name+"-first")
	own.Kill()
	putOverrides("-second")
	waitForLuaValue(t, address, "p/a", own.Name+"-second")

	// A worker that starts now, as after a reload of nginx, cannot ask its own node for the site.
	for _, test := range []struct{ options, expected string }{
		{formatSiteOption(own.Name), own.Name + "-second"},
		{"", "follow_prefix has not succeeded"},
		{formatSiteOption("misspelled"), "is not loaded"},
	} {
		started := m.startLuaLookups(test.options, own.HTTP, other.HTTP)
		actual := fetchValue(started, encodeLookup("get_value", "p/a", ""))
		if !strings.Contains(actual, test.expected) {
			t.Errorf("nginx answers %q with the options %q, expected %q", actual, test.options, test.expected)
		}
	}
}

func TestLuaModuleLoadsFromTheNextEndpointWhileTheFirstHangs(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("put", "p/a", "loaded")
	silent, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts its connections.
	testutil.RequireNoError(t, err)
	defer silent.Close()
	// The request must not spend all of load_timeout on the first endpoint. A large list needs the rest.
	address := m.startLuaLookups(formatSiteOption("-")+", load_timeout = 9", silent.Addr().String(), m.Nodes[0].HTTP)
	if actual := fetchValue(address, encodeLookup("get_value", "p/a", "")); actual != "loaded" {
		t.Errorf("nginx answers %q, expected the value from the second endpoint", actual)
	}
}

func TestLuaModuleVerifiesAnHTTPSEndpoint(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("put", "p/a", "scanned")
	node := &url.URL{Scheme: "http", Host: m.Nodes[0].HTTP}
	balancer := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(node))
	t.Cleanup(balancer.Close) // After nginx has ended its watch.
	authority := m.WriteFile("ca.crt",
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: balancer.Certificate().Raw})))
	startWithName := func(name string) string {
		return m.startLuaProxy("lua_ssl_trusted_certificate " + authority + ";" +
			fmt.Sprintf(luaLookupServer, fmt.Sprintf("endpoints = {%q}, tls_name = %q", balancer.URL, name)))
	}
	waitForLuaValue(t, startWithName("other.test"), "p/a", "certificate host mismatch")
	address := startWithName("example.com")
	waitForLuaValue(t, address, "p/a", "scanned")
	m.RequireSuccess("put", "p/a", "watched")
	waitForLuaValue(t, address, "p/a", "watched")
}

func TestLuaModuleFollowsAReplacedCluster(t *testing.T) {
	m := startMapTest(t, "nginx")
	replacement := testcluster.Start(t, 1, 0)
	for range 5 { // The new cluster stays at a lower index.
		m.RequireSuccess("put", "p/a", "old")
	}
	replacement.RequireSuccess("put", "p/b", "new")
	address := m.startLuaLookups(formatSiteOption("-"), m.Nodes[0].HTTP, replacement.Nodes[0].HTTP)
	waitForLuaValue(t, address, "p/a", "old")
	m.Nodes[0].Kill()
	waitForLuaValue(t, address, "p/b", "new")
	waitForLuaValue(t, address, "p/a", noMatch)
}

func TestLuaModuleNeverTakesAFailureForNoMatch(t *testing.T) {
	m := startMapTest(t, "nginx")
	node := m.Nodes[0].HTTP
	m.RequireSuccess("put", "p/block/192.0.2.1", "1")
	token, err := m.client.CreateToken(t.Context(), client.Token{Name: "other", ReadPrefixes: []string{"q/"}})
	testutil.RequireNoError(t, err)
	m.RequireSuccess("site", "add", "partner", "--follower", "--prefix", "q/")
	join, err := m.client.CreateToken(t.Context(), client.Token{Name: "join", Join: "partner"})
	testutil.RequireNoError(t, err)
	scoped := m.NewFollower("scoped", join.Secret, node)
	testcluster.StartNodes(t, scoped)
	formatTokenOption := func(name, secret string) string {
		return fmt.Sprintf("token_file = %q", m.WriteFile(name, secret+"\r\n"))
	}
	admin := formatTokenOption("admin.token", m.AdminToken)
	blocked := encodeLookup("match_cidr", "p/block/", "192.0.2.1")
	healthy := m.startLuaLookups(admin+", "+formatSiteOption("partner"), scoped.HTTP, node)
	for _, test := range []struct{ address, lookup, expected string }{
		{healthy, blocked, "p/block/192.0.2.1=1"},
		{healthy, encodeLookup("match_cidr", "block/", "192.0.2.1"), "outside the followed prefix"},
		{healthy, encodeLookup("match_cidr", "p/block/", "192.0.2.1:80"), "expected an IPv4 or IPv6 address"},
		{healthy, encodeLookup("match_cidr", "p/block/", "192.0.2.1\x00"), "expected an IPv4 or IPv6 address"},
		{healthy, encodeLookup("match_cidr", "p/list1", "192.0.2.1"), "ends in a digit"},
		{m.startLuaLookups(admin, scoped.HTTP), blocked, "not_stored"},
		{m.startLuaLookups(formatTokenOption("other.token", token.Secret), node), blocked, "forbidden"},
		{m.startLuaLookups(`token_file = "/absent"`, node), blocked, "/absent"},
		{m.startLuaLookups("", testcluster.FormatAddress(testcluster.ReservePorts(t))), blocked, "unreachable"},
		{m.startLuaLookups("max_stalenes = 5", node), blocked, "follow_prefix has not succeeded"},
	} {
		testcluster.WaitUntil(t, "nginx answers with "+test.expected, func() bool {
			actual := fetchValue(test.address, test.lookup)
			if actual == noMatch {
				t.Fatalf("nginx reports no match for %s, expected %q", test.lookup, test.expected)
			}
			return strings.Contains(actual, test.expected)
		})
	}
}

func TestLuaRecipeBlocksRoutesAndLimits(t *testing.T) {
	m := startMapTest(t, "nginx")
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "backend")
	}))
	defer backend.Close()
	recipe := strings.Replace(loadRecipe(t, "reference/nginx-lua.md", "nginx"), "127.0.0.1:7100", m.Nodes[0].HTTP, 1)
	address := m.startLuaProxy(recipe)
	host, _, _ := net.SplitHostPort(address)
	for _, step := range []struct{ command, expected string }{
		{"put edge/routes/other.test/ 1", "404"},
		{"put edge/routes/" + host + "/ " + backend.Listener.Addr().String(), "backend"},
		{"put edge/block/127.0.0.0/8 1", "403"},
		{"del edge/block/127.0.0.0/8", "backend"},
		{"put edge/limits/" + host + " 0", "429"},
	} {
		m.RequireSuccess(strings.Fields(step.command)...)
		testcluster.WaitUntil(t, "nginx answers "+step.expected+" after "+step.command, func() bool {
			return strings.HasPrefix(fetchValue(address, ""), step.expected)
		})
	}
}
