package compat

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// traefikGenerator draws objects of Traefik's dynamic configuration, in the inline syntax that
// YAML and TOML share apart from the separator after a name.
type traefikGenerator struct {
	*rand.Rand
	separator string
	// isUnusual is set once the current object has something that the import may refuse.
	isUnusual bool
}

// choose returns one of the alternatives between "|".
func (g *traefikGenerator) choose(alternatives string) string {
	choices := strings.Split(alternatives, "|")
	return choices[g.IntN(len(choices))]
}

func (g *traefikGenerator) chooseRarely(usual, unusual string) string {
	if g.IntN(6) > 0 {
		return g.choose(usual)
	}
	g.isUnusual = true
	return g.choose(unusual)
}

func (g *traefikGenerator) formatMapping(namesAndValues ...string) string {
	var members []string
	for i := 0; i < len(namesAndValues); i += 2 {
		members = append(members, fmt.Sprintf("%q%s%s", namesAndValues[i], g.separator, namesAndValues[i+1]))
	}
	return "{" + strings.Join(members, ", ") + "}"
}

// drawArray numbers its elements with %d, and may replace the last by one of unusual.
func (g *traefikGenerator) drawArray(element, unusual string) string {
	elements := make([]string, []int{0, 1, 1, 2, 10, 11, 12, 101}[g.IntN(8)])
	for i := range elements {
		if i == len(elements)-1 {
			element = g.chooseRarely(element, unusual)
		}
		elements[i] = strings.ReplaceAll(element, "%d", fmt.Sprint(i))
	}
	return "[" + strings.Join(elements, ", ") + "]"
}

// drawObject returns the section of an object, such as "http routers", and its value.
func (g *traefikGenerator) drawObject() (section, value string) {
	m := g.formatMapping
	drawScalar := func() string {
		return g.chooseRarely(`"a,b"|" a "|""|"010"|7|true|"1.10"|'a\b'|"é"`, `0x1F|0o17|1_000|+5|1.10|0.5|2.0|1e3|"{{ 1 }}"`)
	}
	priority := func() string { return g.chooseRarely("1|100", "0x10|1_0|+7|2.0") }
	switch g.IntN(11) {
	case 0:
		tls := g.choose("{}|" + m("domains", g.drawArray(m("main", `"d%d.test"`, "sans", `["x.test"]`), "{}")))
		return "http routers", m("rule", "'Host(`a.test`)'", "service", `"noop@internal"`, "priority", priority(), "tls", tls)
	case 1:
		return "http routers", m("rule", "'PathRegexp(`a{1,2}`)'", "service", `"noop@internal"`,
			"middlewares", g.drawArray(`"step%d"`, `""|"a,b"`))
	case 2:
		return "http middlewares", m("stripPrefixRegex", m("regex", g.drawArray(`"/v%d"`, `"/v[0-9]{1,2}"|""|" /a"`)))
	case 3:
		return "http middlewares", m("headers", m("customResponseHeaders",
			m("X-A", drawScalar(), g.chooseRarely("X-B|x.y", "x-a|12|a/b"), drawScalar())))
	case 4:
		return "http middlewares", m("errors", m("service", `"noop@internal"`, "status", g.drawArray(`"5%d"`, `404|0x194`),
			"statusRewrites", m(g.chooseRarely("500-599", "418"), "404")))
	case 5:
		return "http middlewares", m("compress",
			g.choose("{}|"+m("excludedContentTypes", g.drawArray(`"a/b%d"`, `"a,b"`))))
	case 6:
		return "http services", m("loadBalancer", m("sticky", m("cookie", "{}"),
			"passHostHeader", g.choose("true|false"),
			"servers", g.drawArray(m("url", `"http://127.0.0.1:1%d"`), "{}")))
	case 7:
		return "tcp middlewares", m("ipAllowList", m("sourceRange", g.drawArray(`"10.0.%d.1/24"`, `"::1,::2"`)))
	case 8, 9:
		rules := g.drawArray(m("name", `"a%d"`, "roles", `"b,c"`), `"a"|1|`+m("roles", `["b", "c"]`))
		claims := m("role", g.chooseRarely(`"a,b"|7|true`, `",24,a"|["a"]`))
		return "http middlewares", m("plugin", m("demo", m("rules", rules, "claims", claims)))
	default:
		return "udp services", m("loadBalancer", m("servers", g.drawArray(m("address", `"127.0.0.1:1%d"`), "{}")))
	}
}

// formatFile takes, by section, the alternating names and values of its objects.
func (g *traefikGenerator) formatFile(objects map[string][]string) (text string) {
	for _, protocol := range []string{"http", "tcp", "udp"} {
		var sections []string
		for _, kind := range []string{"routers", "middlewares", "services"} {
			if members := objects[protocol+" "+kind]; members != nil {
				sections = append(sections, kind, g.formatMapping(members...))
			}
		}
		if sections != nil {
			text += protocol + g.separator + g.formatMapping(sections...) + "\n"
		}
	}
	return text
}

// fetchTraefikObjects returns the JSON of each object that provider has loaded, by its section and name.
func fetchTraefikObjects(address, provider string) map[string]string {
	response, err := testutil.HTTPClient.Get("http://" + address + "/api/rawdata")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The caller retries an incomplete result.
	var sections map[string]map[string]map[string]any
	_ = json.Unmarshal(body, &sections)
	objects := map[string]string{}
	for section, members := range sections {
		for name, object := range members {
			if name, isOfProvider := strings.CutSuffix(name, "@"+provider); isOfProvider {
				encoded, _ := json.Marshal(object)
				objects[section+" "+name] = strings.ReplaceAll(string(encoded), "@"+provider, "")
			}
		}
	}
	return objects
}

// Each object is first applied alone, to learn whether it is refused. One Traefik then loads all the others
// through both of its providers.
func TestFlattenGivesTraefikWhatItsFileProviderReads(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	const objectCount = 70
	refusalPattern := regexp.MustCompile(`line \d+: at key ".+", Traefik's etcd provider (would|may) `)
	for seed, syntax := range []struct{ file, separator string }{{"dynamic.yaml", ": "}, {"dynamic.toml", " = "}} {
		t.Run(syntax.file, func(t *testing.T) {
			t.Parallel()
			cluster, accepted, acceptedCount := testcluster.Start(t, 1, 1), map[string][]string{}, 0
			g := &traefikGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), separator: syntax.separator}
			for i := range objectCount {
				g.isUnusual = false
				name := strings.ReplaceAll(g.chooseRarely("n%d|N.%d|%d-a", "%d|a/%d|%d.5"), "%d", fmt.Sprint(i))
				section, value := g.drawObject()
				text := g.formatFile(map[string][]string{section: {name, value}})
				result := cluster.RunCommand("apply", "--prefix", fmt.Sprint("trial", i, "/"), "--flatten",
					cluster.WriteFile(syntax.file, text))
				if result.ExitCode == 0 {
					accepted[section], acceptedCount = append(accepted[section], name, value), acceptedCount+1
				} else if !g.isUnusual || !refusalPattern.MatchString(result.Stderr) {
					t.Errorf("apply of %s failed with %s, expected success or a located refusal", text, result.Stderr)
				}
			}
			path := cluster.WriteFile(syntax.file, g.formatFile(accepted))
			cluster.RequireSuccess("apply", "--prefix", "traefik/", "--flatten", path, "--wait")
			if !filepath.IsAbs(path) {
				path = filepath.Join(cluster.WorkingDirectory, path)
			}
			port := testcluster.ReservePorts(t)
			address := testcluster.FormatAddress(port)
			startProgram(t, nil, "traefik", "--api.insecure", "--entrypoints.traefik.address="+address,
				"--entrypoints.web.address="+testcluster.FormatAddress(port+1), "--providers.file.filename="+path,
				"--providers.etcd.endpoints="+cluster.Nodes[1].Etcd, "--providers.providersthrottleduration=10ms",
				"--global.checknewversion=false", "--global.sendanonymoususage=false")
			testcluster.WaitUntil(t, "both providers have loaded", func() bool {
				return len(fetchTraefikObjects(address, "file")) > 0 && len(fetchTraefikObjects(address, "etcd")) > 0
			})
			expected, actual := fetchTraefikObjects(address, "file"), fetchTraefikObjects(address, "etcd")
			if len(expected) != acceptedCount || len(actual) != acceptedCount {
				t.Errorf("file gives %d objects and etcd %d, expected %d", len(expected), len(actual), acceptedCount)
			}
			for name, object := range expected {
				if actual[name] != object {
					t.Errorf("%s from etcd is %.600s, expected %.600s", name, actual[name], object)
				}
			}
		})
	}
}
