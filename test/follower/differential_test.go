package follower_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

// answer is the part of an HTTP response that may depend on the site.
type answer struct {
	status     int
	site, body string
}

// sendRequest asks for the site, as the Go client does at its first endpoint. It sends a POST if there is a body.
func sendRequest(t *testing.T, node *devcluster.Node, path, token string, body ...string) answer {
	t.Helper()
	method := http.MethodGet
	if len(body) > 0 {
		method = http.MethodPost
	}
	return sendWithMethod(t, node, method, path, token, strings.Join(body, ""))
}

func sendWithMethod(t *testing.T, node *devcluster.Node, method, path, token, body string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+node.HTTP+path, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(apitypes.HeaderSite, apitypes.QuerySite)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return answer{response.StatusCode, response.Header.Get(apitypes.HeaderSite), string(content)}
}

func TestScopedFollowerRelaysReadsForItsOwnSite(t *testing.T) {
	t.Parallel()
	cluster, _, upstream := startRuleSet(t)
	setSitePrefixes(cluster, "shop", "r/")
	cluster.PutOverrides("site="+upstream.Name, map[string]string{"r/retired": "of the upstream"})
	index := cluster.PutOverrides("site=shop", map[string]string{"r/origin": "of the shop"})
	gateway := startScopedFollower(t, cluster, upstream.HTTP, "r/")
	leaf := cluster.NewFollower("leaf", createToken(cluster, "leaf", "--join", "shop"), gateway.HTTP)
	testcluster.StartNodes(t, leaf)
	for _, follower := range []*devcluster.Node{gateway, leaf} {
		past := sendRequest(t, follower, "/v1/scan?prefix=r/&versions=true&index="+index, cluster.AdminToken)
		if !strings.Contains(past.body, "of the shop") || strings.Contains(past.body, "of the upstream") {
			t.Errorf("a past read at %s = %+v, expected the state of site shop", follower.Name, past)
		}
		for _, path := range []string{"/v1/guards", "/v1/sites", "/v1/versioned"} {
			if actual := sendRequest(t, follower, path, cluster.AdminToken); actual.site != "shop" {
				t.Errorf("GET %s at %s = %+v, expected site shop", path, follower.Name, actual)
			}
		}
	}
}

// comparedRoutes has the query of each GET route of the HTTP API. PREFIX and INDEX are replaced.
var comparedRoutes = map[string]string{
	"/v1/kv/{key}": "", "/v1/explain/{key}": "", "/v1/scan": "prefix=PREFIX&versions=true&index=INDEX",
	"/v1/match/prefix": "prefix=PREFIX&subject=origin/a", "/v1/match/cidr": "prefix=PREFIX&address=10.1.2.3",
	"/v1/authorize": "deny=PREFIX&address=10.1.2.3", "/v1/keys": "prefix=PREFIX", "/v1/history": "prefix=PREFIX",
	"/v1/ruleset": "prefix=PREFIX", "/v1/ruleset/rollback": "prefix=PREFIX&to=INDEX", "/v1/rollouts": "prefix=PREFIX",
	"/v1/overrides": "prefix=PREFIX", "/v1/audit": "", "/v1/caller": "", "/v1/sites": "", "/v1/revocations": "",
	"/v1/tokens": "", "/v1/guards": "", "/v1/freezes": "", "/v1/versioned": "", "/v1/limits": "",
}

// uncomparedRoutes matches those that describe a node or a moment, or hold the state of all sites. A watch has
// TestEveryKindOfNodeServesItsSiteThroughARollout.
var uncomparedRoutes = regexp.MustCompile(
	`^/(v1/(watch|status|fleet/.*|backup|archive/.*|deadline|members|renderers)|[^v].*)$`)

// unwrittenRoutes matches those that writeEverything covers by itself, and those whose result describes the nodes.
var unwrittenRoutes = regexp.MustCompile(`^/v1/(kv/.*|follow/.*|fleet/.*)$`)

// momentaryMembers matches what differs between two nodes or moments: etcd's header, durations, and the current index,
// which an idle cluster's checkpoint advances. A final member "time" is that of the state, which a heartbeat advances.
var momentaryMembers = regexp.MustCompile(`"header":\{[^}]*\}|_ms":\d+|\{"index":\d+|,"time":"[^"]*"\}\n`)

var comparedRedisCommands = []string{
	"GET PREFIXorigin", "MGET PREFIXorigin PREFIXretired", "EXISTS PREFIXretired", "STRLEN PREFIXorigin",
	"TYPE PREFIXretired", "TTL PREFIXretired", "KEYS PREFIX*", "SCAN 0 MATCH PREFIX*", "SISMEMBER NAME retired",
	"SMEMBERS NAME", "SCARD NAME", "HGET NAME origin", "HGETALL NAME", "epilog.matchprefix PREFIX origin/a",
	"EPILOG.MATCHCIDR PREFIX 10.1.2.3", "PTTL PREFIXretired", "SMISMEMBER NAME origin retired", "SSCAN NAME 0",
	"HSCAN NAME 0", "HMGET NAME origin retired", "HEXISTS NAME retired", "HKEYS NAME", "HVALS NAME", "HLEN NAME",
}

// DBSIZE needs all keys, and the other two exceptions describe the node.
func TestEveryRedisCommandOnKeysIsCompared(t *testing.T) {
	table, err := os.ReadFile("../../internal/api/resp/commands.go")
	testutil.RequireNoError(t, err)
	rows := regexp.MustCompile(`"([A-Z.]+)": +\{class(?:Lookup|Range|Write)`).FindAllStringSubmatch(string(table), -1)
	if len(rows) < 40 {
		t.Fatalf("the table has %d commands on keys, expected at least 40", len(rows))
	}
	compared := slices.Concat(comparedRedisCommands, comparedRedisWrites,
		[]string{"DBSIZE ", "EPILOG.INDEX ", "EPILOG.STALENESS "})
	for _, row := range rows {
		isUse := func(command string) bool { return strings.HasPrefix(strings.ToUpper(command), row[1]+" ") }
		if !slices.ContainsFunc(compared, isUse) {
			t.Errorf("%s must be in comparedRedisCommands or comparedRedisWrites", row[1])
		}
	}
}

// writeEverything returns, by request, the answers of node to writes under prefix, which leave its keys as they were.
// It sends an empty object to each of otherRoutes, to compare who may call it and how it refuses.
func writeEverything(
	t *testing.T, node *devcluster.Node, token, prefix string, otherRoutes []string,
) map[string]string {
	answers, key := map[string]string{}, prefix+"written"
	for _, request := range [][3]string{
		{"PUT", "/v1/kv/" + key, "1"}, {"DELETE", "/v1/kv/" + key, ""},
		{"POST", "/v1/txn", fmt.Sprintf(`{"ops": [{"op": "put", "key": %q, "value": "2"}]}`, key)},
	} {
		actual := sendWithMethod(t, node, request[0], request[1], token, request[2])
		if answers[request[0]+" "+request[1]] = fmt.Sprint(actual); actual.status != http.StatusOK {
			t.Errorf("%q at %s = %+v", request, node.Name, actual)
		}
	}
	for _, route := range otherRoutes {
		method, path, _ := strings.Cut(route, " ")
		answers[route] = fmt.Sprint(sendWithMethod(t, node, method, path, token, "{}"))
	}
	for request, answer := range answers {
		answers[request] = momentaryMembers.ReplaceAllString(answer, "")
	}
	for _, call := range [][2]string{
		{"put", `{"key": %q, "value": "Mw=="}`}, {"txn", `{"success": [{"request_put": {"key": %q}}]}`},
		{"deleterange", `{"key": %q}`}, {"put", `{"key": %q}`}, {"deleterange", `{"key": %q, "range_end": "END"}`},
	} {
		response := postEtcdWrite(t, node, token, call[0], call[1], key)
		answers[fmt.Sprint("etcd ", call)] = momentaryMembers.ReplaceAllString(response, "")
	}
	return answers
}

func postEtcdWrite(t *testing.T, node *devcluster.Node, token, method, body, key string) string {
	gateway := &devcluster.Node{HTTP: node.Etcd}
	body = fmt.Sprintf(body, base64.StdEncoding.EncodeToString([]byte(key)))
	body = strings.Replace(body, `"END"`, strconv.Quote(base64.StdEncoding.EncodeToString([]byte(key+"~"))), 1)
	actual := sendRequest(t, gateway, "/v3/kv/"+method, token, body)
	if actual.status != http.StatusOK {
		t.Errorf("etcd's %s at %s = %+v", method, node.Name, actual)
	}
	return actual.body
}

// readEverything returns, by request, the answers of node about the keys under prefix in each protocol.
func readEverything(t *testing.T, node *devcluster.Node, token, prefix, index string) map[string]string {
	answers := map[string]string{}
	fill := strings.NewReplacer("PREFIX", prefix, "NAME", strings.TrimSuffix(prefix, "/"), "INDEX", index,
		"{key}", prefix+"origin").Replace
	for route, query := range comparedRoutes {
		answers[route] = fmt.Sprint(sendRequest(t, node, fill(route+"?"+query), token))
	}
	answers["/v1/read"] = fmt.Sprint(sendRequest(t, node, "/v1/read", token, fill(`{"keys": ["PREFIXorigin"]}`)))
	for _, command := range comparedRedisCommands {
		connection, err := net.Dial("tcp", node.RESP)
		testutil.RequireNoError(t, err)
		fmt.Fprintf(connection, "AUTH %s\r\n%s\r\nQUIT\r\n", token, fill(command))
		reply, err := io.ReadAll(connection)
		testutil.RequireNoError(t, err)
		answers[command] = string(reply)
		connection.Close()
	}
	ranged := postEtcdRequest(t, node, "/v3/kv/range", `{"key": %q, "range_end": %q}`, prefix, prefix+"~")
	answers["etcd range"] = ranged
	for request, answer := range answers {
		answers[request] = momentaryMembers.ReplaceAllString(answer, "")
	}
	return answers
}

// Both followers belong to the site of the canary, and follow a replica of another site with other overrides.
func TestFollowersAnswerEveryReadAsAReplicaOfTheirSiteDoes(t *testing.T) {
	t.Parallel()
	cluster, canary, other := startRuleSet(t)
	var description struct{ Paths map[string]map[string]any }
	testutil.RequireNoError(t, json.Unmarshal([]byte(sendRequest(t, canary, "/openapi.json", "").body), &description))
	var otherRoutes []string
	for route, methods := range description.Paths {
		for _, method := range []string{"post", "put", "delete"} {
			if methods[method] != nil && !unwrittenRoutes.MatchString(route) {
				path := strings.NewReplacer("{", "", "}", "").Replace(route)
				otherRoutes = append(otherRoutes, strings.ToUpper(method)+" "+path)
			}
		}
		_, isCompared := comparedRoutes[route]
		if methods["get"] != nil && isCompared == uncomparedRoutes.MatchString(route) {
			t.Errorf("GET %s must be in either comparedRoutes or uncomparedRoutes", route)
		}
	}
	cluster.RequireSuccess("apply", "--prefix", "s/", cluster.WriteFile("old.json", oldRules))
	cluster.StartRollout("r/", "ring=canary", newRules)
	cluster.PutOverrides("site="+other.Name, map[string]string{"r/origin": "other", "s/retired": "other"})
	pastIndex := cluster.PutOverrides("ring=canary", map[string]string{"s/origin": "own", "s/10.1.0.0/16": "own"})
	full := cluster.NewFollower("full", createToken(cluster, "full", "--join", canary.Name), other.HTTP)
	scoped := cluster.NewFollower("scoped", createToken(cluster, "narrow", "--join", canary.Name, "--read", "r/"),
		other.HTTP)
	widerToken := createToken(cluster, "wide", "--join", canary.Name, "--read", "r/", "--read", "s/")
	canary.Stop()
	for _, node := range []*devcluster.Node{canary, full, scoped} {
		node.Command = testcluster.ReplaceFlags(node.Command, "--etcd-mode", "linearizable")
	}
	testcluster.StartNodes(t, canary, full, scoped)

	compareAnswers := func(prefix string, isStored bool) {
		t.Helper()
		cluster.RequireSuccess("put", "probe", "1", "--wait")
		expected := readEverything(t, canary, cluster.AdminToken, prefix, pastIndex)
		for request, answer := range expected {
			if answer == "" || strings.Contains(answer, `"error"`) || strings.Contains(answer, "\n-") {
				t.Errorf("%s under %s at the replica = %q, expected no error", request, prefix, answer)
			}
		}
		for _, follower := range []*devcluster.Node{full, scoped} {
			actual := readEverything(t, follower, cluster.AdminToken, prefix, pastIndex)
			for _, request := range slices.Sorted(maps.Keys(expected)) {
				isRefused := follower == scoped && !isStored && strings.Contains(actual[request], "not_stored")
				if actual[request] != expected[request] && !isRefused {
					t.Errorf("%s under %s at %s = %q, expected %q", request, prefix, follower.Name, actual[request],
						expected[request])
				}
			}
		}
		expected = writeEverything(t, canary, cluster.AdminToken, prefix, otherRoutes)
		for _, follower := range []*devcluster.Node{full, scoped} {
			for request, actual := range writeEverything(t, follower, cluster.AdminToken, prefix, otherRoutes) {
				if actual != expected[request] {
					t.Errorf("%s under %s at %s = %q, expected %q", request, prefix, follower.Name, actual,
						expected[request])
				}
			}
		}
	}
	compareAnswers("r/", true)
	compareAnswers("s/", false)
	tokenPath := scoped.Command[slices.Index(scoped.Command, "--token-file")+1]
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(widerToken), 0o600))
	waitForValue(t, scoped, "s/origin", pastIndex, "own")
	compareAnswers("r/", true)
	compareAnswers("s/", true)
}
