package input

import (
	"testing"

	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

// The tests in test/compat compare generated files of both proxies with their rendered form.

func TestHAProxyFiles(t *testing.T) { checkFiles(t, haproxyCases) }

func TestNginxFiles(t *testing.T) { checkFiles(t, nginxCases) }

var haproxyCases = []fileCase{
	{name: "patterns.map", content: "[Pp]artnerbot allow\n.*([Bb]ot|[Ss]pider).* deny", refusal: "line 2: "},
	{name: "words.map", content: "bot deny\nGoogle allow", refusal: `line 2: "Google" comes after "bot" of line 1`},
	{name: "exact.map", content: "bot deny\nGoogle allow", options: Options{HAProxyMatch: "str"},
		expected: "p/Google=allow p/bot=deny"},
	{name: "ordered.map", content: "Google allow\nbot deny\nspy deny", options: Options{HAProxyMatch: "sub"},
		expected: "p/Google=allow p/bot=deny p/spy=deny"},
	{name: "suffix.map", content: "example.com a\nshop.example.com b", refusal: "pass --haproxy-match"},
	{name: "end.map", content: "example.com a\nshop.example.com b", options: Options{HAProxyMatch: "end"},
		refusal: "changes the answer of map_end"},
	{name: "paths.map", content: "/api a\n/api/v2 b", refusal: "pass --haproxy-match"},
	{name: "beg.map", content: "/api a\n/api/v2 b", options: Options{HAProxyMatch: "beg"},
		expected: "p//api=a p//api/v2=b"},
	{name: "hosts.map", content: "a.example a\nshop.example b", refusal: `line 2: "shop.example" comes after`},
	{name: "directories.map", content: "/admin deny\n/public allow", refusal: `line 2: "/public" comes after`},
	{name: "one-value.map", content: "a.example a\nshop.example a", expected: "p/a.example=a p/shop.example=a"},
	{name: "mixed.map", content: "192.0.2.1 a\n192.0.2.10 b\nshop.example a", refusal: "line 3: "},
	{name: "ranges.map", content: "0:9 low\n5:100 high", options: Options{HAProxyMatch: "int"}, refusal: "line 2: "},
	{name: "networks.map", content: "192.0.2.1 a\n192.0.2.10 b\n192.0.2.0/24 c",
		expected: "p/192.0.2.0/24=c p/192.0.2.1=a p/192.0.2.10=b"},
	{name: "netmask.map", content: "192.0.2.0/255.255.255.0 a", refusal: "--haproxy-match=ip"},
	{name: "text.map", content: "192.0.2.0/255.255.255.0 a", options: Options{HAProxyMatch: "str"},
		expected: "p/192.0.2.0/255.255.255.0=a"},
	{name: "ip.map", content: "192.0.2.0/255.255.255.0 a", options: Options{HAProxyMatch: "ip"},
		expected: "p/192.0.2.0/24=a"},
	{name: "wildcard-mask.acl", content: "192.0.2.0/0.0.0.255", refusal: "is not a netmask"},
	{name: "sparse-mask.map", content: "10.0.0.0/255.0.0.255 a", refusal: "is not a netmask"},
	{name: "equal.map", content: "192.0.2.1/32 a\n192.0.2.1 b",
		refusal: "line 2: the addresses overlap those of line 1"},
	{name: "fallback.map", content: "192.0.2.0/24 allow\n::/0 deny", refusal: "line 2: the network contains"},
	{name: "defaults.map", content: "0.0.0.0/0 a\n::/0 b", expected: "p/0.0.0.0/0=a p/::/0=b"},
	{name: "statements.map", content: "a b; c\nd e;", refusal: `line 2: "d e;" ends in ";"`},
	{name: "semicolon.map", content: "a max-age=1;", options: Options{HAProxyMatch: "str"}, expected: "p/a=max-age=1;"},
	{name: "tab.map", content: "a b\tc", refusal: "contains a tab"},
	{name: "indented.map", content: "a b\n # note", expected: "p/a=b", notice: "line 2: an indented #"},
	{name: "slashes.acl", content: "/admin\n//admin", refusal: `line 2: "//admin" is one pattern to HAProxy`},
	{name: "declared.acl", content: "//admin\n;jsessionid=\nA.example", options: Options{HAProxyMatch: "sub"},
		expected: "p///admin=1 p/;jsessionid==1 p/A.example=1"},
	{name: "capital.acl", content: "a.example\nb.example\nC.example", refusal: "line 3: "},
	{name: "commented.acl", content: "192.0.2.1 # note\n", expected: "p/192.0.2.1=1"},
}

var nginxCases = []fileCase{
	{name: "capitals.map", content: "Shop.Example A;\n/É b;", expected: "p//É=b p/shop.example=A",
		notice: `line 1: "Shop.Example" is stored as "shop.example"`},
	{name: "exact.map", content: "Shop.Example a;", options: Options{Notation: notation.Rules{Exact: true}},
		expected: "p/Shop.Example=a"},
	{name: "full.map", content: "P/A b;", options: Options{Prefix: "P/", Keys: FullKeys}, expected: "P/a=b"},
	{name: "case-conflict.map", content: "a x;\nA y;", refusal: "line 2: duplicate key"},
	{name: "hostnames.map", content: "hostnames;\na b;", expected: "p/a=b", notice: `"hostnames" is not stored`},
	{name: "escaped-wildcard.map", content: "hostnames;\n\\.a.example b;", refusal: "is a pattern"},
	{name: "no-break-space.map", content: "a \u00a0b;", expected: "p/a=\u00a0b"},
	{name: "equal.conf", content: "geo $a {\n192.0.2.1 a;\n192.0.2.1/32 b;\n}",
		refusal: "line 3: the addresses overlap"},
	{name: "mapped.conf", content: "geo $a {\n::ffff:192.0.2.1 a;\n}", refusal: "never matches in nginx"},
	{name: "override.map", content: "ranges;\n10.1.0.0-10.1.255.255 a;\n10.0.0.0-10.3.255.255 b;",
		refusal: "line 3: the addresses overlap"},
	{name: "one-line.map", content: "ranges;\n10.1.0.0-10.1.255.255 a; 10.0.0.0-10.3.255.255 b;",
		refusal: "line 2: the addresses overlap"},
	{name: "included.map", content: "10.0.0.0-10.0.0.3 a;", refusal: "put the entries in their geo or map block"},
}
