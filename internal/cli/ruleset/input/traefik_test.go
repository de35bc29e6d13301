package input

import (
	"fmt"
	"strings"
	"testing"
)

func TestTraefikConfigurationAsAWhole(t *testing.T) {
	const router = "http:\n routers:\n  a:\n   middlewares: [a@file]\n"
	const flatRouter = "p/http/routers/a/middlewares/0=a@file"
	flatten := Options{Flatten: true}
	checkFiles(t, []fileCase{
		{name: "other-provider.yaml", content: router, options: flatten, expected: flatRouter},
		{name: "other-kind.yaml", content: router + " services: {a: {b: c}}", options: flatten,
			expected: flatRouter + " p/http/services/a/b=c"},
		{name: "middleware.yaml", content: router + " middlewares: {a: {compress: {}}}", options: flatten,
			refusal: `line 4: at key "p/http/routers/a/middlewares/0", Traefik's etcd provider would not find "a@file"`},
		{name: "options.yaml", content: "tls: {options: {m: {}}}\ntcp: {routers: {a: {tls: {options: m@file}}}}",
			options: flatten, refusal: "line 2: "},
		{name: "weighted.yaml", content: "udp: {services: {a: {b: c}, w: {weighted: {services: [{name: a@file}]}}}}",
			options: flatten, refusal: `would not find "a@file"`},
		{name: "anchors.yaml", content: "http-defaults: {a: b}\n" + router, options: flatten,
			refusal: `line 1: at key "p/http-defaults/a", Traefik's etcd provider would reject every key`},
		{name: "ignored.yaml", content: "x-http: b\n" + router, options: flatten, expected: flatRouter + " p/x-http=b"},
		{name: "unrelated.yaml", content: "https: {a: b}", options: flatten, expected: "p/https/a=b"},
		{name: "plugin.yaml", content: "http: {middlewares: {m: {plugin: {d: {a: [{b: 'c,d'}]}}}}}", options: flatten,
			expected: "p/http/middlewares/m/plugin/d/a/0/b=c,d"},
		{name: "list.yaml", content: "http: {middlewares: {m: {plugin: {d: {a: [b]}}}}}", options: flatten,
			refusal: "this array as one text"},
		{name: "comma.yaml", content: `http: {middlewares: {m: {plugin: {d: {a: ",b"}}}}}`, options: flatten,
			refusal: "for a typed list"},
	})
}

func TestTraefikReferenceToAnotherFileOfTheDirectoryIsRefused(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"a.yaml": "http: {routers: {r: {service: s@file}}}", "b.yaml": "http: {services: {s: {a: b}}}",
	})
	actual, err := loadPairs(directory, Options{Flatten: true})
	if !strings.Contains(fmt.Sprint(err), "a.yaml: line 1") {
		t.Errorf("entries = %q, error = %v, expected a refusal of the reference", actual, err)
	}
}
