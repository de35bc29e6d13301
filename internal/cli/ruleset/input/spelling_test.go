package input

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestKeyTypes(t *testing.T) {
	hosts := Options{Notation: notation.Rules{Guards: []system.Guard{{Prefix: "p/", HostKeys: true}}}}
	networks := Options{Notation: notation.Rules{Guards: []system.Guard{{Prefix: "p/v6/", NetworkKeys: true}}}}
	exact := Options{Notation: notation.Rules{Exact: true}}
	const consul = `[{"key": "p/Ads.Example", "value": "MQ=="}, {"key": "p/10.1.2.3/24", "value": "MQ=="}]`
	checkFiles(t, []fileCase{
		{name: "networks.txt", content: "192.0.2.*\n2001:DB8::1", expected: "p/192.0.2.0/24=1 p/2001:db8::1=1"},
		{name: "host-bits.txt", content: "192.0.2.1\n10.1.2.3/24", refusal: "line 2: \"10.1.2.3/24\" has host bits"},
		{name: "mixed.txt", content: "192.0.2.1\n192.0.2.2\nads.example", refusal: "line 3: the list mixes"},
		{name: "mixed-hosts.txt", content: "a.example\n192.0.2.1\nb.example", refusal: "line 2: the list mixes"},
		{name: "mixed.json", content: `["192.0.2.1", "Ann"]`, refusal: "--exact-keys"},
		{name: "mixed-exact.txt", content: "192.0.2.*\nA.example", options: exact,
			expected: "p/192.0.2.*=1 p/A.example=1"},
		{name: "heading.txt", content: "Address\n192.0.2.1\n192.0.2.2", options: Options{SkipInvalid: true},
			expected: "p/192.0.2.1=1 p/192.0.2.2=1", notice: "line 1: skipped"},
		{name: "sorted.txt", content: strings.Repeat("A.example\n", 60_000) + strings.Repeat("a.example\n", 60_001),
			expected: "p/a.example=1", notice: "(and 59999 more like it)"},
		{name: "patterns.txt", content: "a.example\n*.b.example\n.c.example",
			expected: "p/*.b.example=1 p/.c.example=1 p/a.example=1"},
		{name: "hosts.txt", content: "a.example\nb.example\nintranet",
			expected: "p/a.example=1 p/b.example=1 p/intranet=1"},
		{name: "uppercase.txt", content: "C.example\na.example\nb.example",
			expected: "p/a.example=1 p/b.example=1 p/c.example=1", notice: `line 1: "C.example" is stored as`},
		{name: "spellings.txt", content: "a.example\nB.Example.Com\nC.EXAMPLE\nd.example.\nbücher.example",
			expected: "p/a.example=1 p/b.example.com=1 p/c.example=1 p/d.example=1 p/xn--bcher-kva.example=1"},
		{name: "only-uppercase.txt", content: "Promo.example.com", refusal: `line 1: "Promo.example.com" may be a host`},
		{name: "identifier.txt", content: "a.example\nb.example\nOrders.Read", refusal: "line 3: most entries are"},
		{name: "suffix.txt", content: "a.example\nb.example\n.c.example", refusal: `--prefix "p/" --host-keys`},
		{name: "suffixes.txt", content: ".a.example\n.b.example", expected: "p/.a.example=1 p/.b.example=1"},
		{name: "scopes.txt", content: "Orders.Read\ncom.example.Music",
			expected: "p/Orders.Read=1 p/com.example.Music=1"},
		{name: "permissions.txt", content: "disks.get\ndisks.list\ndisks.setLabels",
			expected: "p/disks.get=1 p/disks.list=1 p/disks.setLabels=1"},
		{name: "paths.txt", content: "v6/2001:DB8::1", refusal: "line 1: key \"p/v6/2001:DB8::1\" ends in an address"},
		{name: "blocked.hosts", content: "0.0.0.0 Ads.Example.", expected: "p/ads.example=1"},
		{name: "values.yaml", content: "Ads.Example: a\n192.0.2.*: b", expected: "p/192.0.2.*=b p/Ads.Example=a"},
		{name: "ambiguous.yaml", content: "10.1.2.3/24: a", refusal: "--exact-keys"},
		{name: "guarded.txt", content: "A.example\nb.example", options: hosts, expected: "p/a.example=1 p/b.example=1"},
		{name: "guarded.yaml", content: "Ads.Example: a", options: hosts, expected: "p/ads.example=a"},
		{name: "guarded.map", content: ".ads.example a", options: hosts, refusal: "pattern for subdomains"},
		{name: "nested.yaml", content: "v6/2001:DB8::1: a\nA: b", options: networks,
			expected: "p/A=b p/v6/2001:db8::1=a"},
		{name: "consul.json", content: consul, options: Options{Format: Consul, Notation: hosts.Notation},
			expected: "p/10.1.2.3/24=1 p/Ads.Example=1"},
	})
}

func TestAListBeyondOneTransactionIsJudgedByEveryEntry(t *testing.T) {
	const partSize = kv.MaxTransactionOps + 1
	content := strings.Repeat("A\n", partSize/2+1) + strings.Repeat("a.lan\n", partSize/2+2)
	source, _ := OpenSource(StandardInput, strings.NewReader(content), Options{})
	err := source.Scan(func(Entry) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "line 1000002: from here on") {
		t.Errorf("error = %v, expected a refusal of the second part", err)
	}
}
