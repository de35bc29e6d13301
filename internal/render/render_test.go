package render

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func checkFormat(t *testing.T, format Formatter, item Item, expected string) {
	t.Helper()
	content, err := format(&Snapshot{Prefix: "p/", Items: []Item{item}})
	actual := strings.TrimSuffix(strings.TrimPrefix(string(content), fileHeader), "\n")
	if actual != expected || (err != nil) != (expected == "") {
		t.Errorf("item %q: content = %s, error = %v, expected %s", item, actual, err, cmp.Or(expected, "an error"))
	}
}

func TestMapsEscapeOrRefuseSyntax(t *testing.T) {
	// An empty expectation is an error.
	tests := []struct {
		item           Item
		nginx, haproxy string
	}{
		{Item{"a.example", "pool-1"}, `"a.example" "pool-1";`, "a.example pool-1"},
		{Item{"a", `x"; include /etc/*; \`}, `"a" "x\"; include /etc/*; \\";`, `a x"; include /etc/*; \`},
		{Item{"default", "x"}, `"\\default" "x";`, "default x"},
		{Item{"~.*", "x"}, `"\\~.*" "x";`, "~.* x"},
		{Item{"a", "$http_cookie"}, "", "a $http_cookie"},
		{Item{"a b", "x"}, `"a b" "x";`, ""},
		{Item{"#a", "x"}, `"#a" "x";`, ""},
		{Item{"a", " x"}, `"a" " x";`, ""},
		{Item{"a", "x\nb y"}, "", ""},
		{Item{"a\tb", "x"}, "", ""},
		{Item{"a", strings.Repeat("x", 20000)}, "", ""},
	}
	for _, test := range tests {
		checkFormat(t, FormatNginxMap, test.item, test.nginx)
		checkFormat(t, FormatHAProxyMap, test.item, test.haproxy)
	}
	if _, err := FormatNginxMap(&Snapshot{Items: []Item{{"A", "1"}, {"a", "2"}}}); err == nil {
		t.Error("keys that differ only in case were accepted for nginx")
	}
}

func TestTemplatesRequireEscaping(t *testing.T) {
	tests := []struct{ action, value, expected string }{
		{"{{.FullKey}} {{.Value}}", "[::1]:80", "p/k [::1]:80"},
		{"{{.Value}}", "x; deny all", ""},
		{"{{.Value}}", "", ""},
		{`{{printf "%s" .Value}}`, "x\ny", ""},
		{"{{.}}", "x y", ""},
		{"{{.Value | nginx}}", `x"; y`, `"x\"; y"`},
		{"{{.Value | haproxy}}", `it's $x`, `'it'\''s $x'`},
		{"{{.Value | haproxy}}", "x\ny", ""},
		{"{{.Value | json}}", "x\ny", `"x\ny"`},
		{"{{.Value | raw}}", "x; y", "x; y"},
		{`{{if eq .Value "a b"}}yes{{end}}`, "a b", "yes"},
		{"{{with fromJSON .Value}}{{.host}}:{{.port}}{{end}}", `{"host":"h","port":8000000}`, "h:8000000"},
		{"{{range (fromJSON .Value).hosts}}{{.}}{{end}}", `{"hosts":["h;x"]}`, ""},
		{"{{range $name, $_ := fromJSON .Value}}{{$name}}{{end}}", `{"a;b":1}`, ""},
		{"{{(fromJSON .Value).host}}", `{}`, ""},
		{"{{(fromJSON .Value).host}}", `{"host":null}`, ""},
	}
	for _, test := range tests {
		format, err := ParseTemplate(test.action, "{{range .Items}}"+test.action+"{{end}}")
		if err != nil {
			t.Fatal(err)
		}
		checkFormat(t, format, Item{"k", test.value}, test.expected)
	}
}

func TestInstallChecksRenamesAndReloads(t *testing.T) {
	t.Chdir(t.TempDir())
	file := File{
		Path: "routes.map", CommandTimeout: time.Minute,
		CheckCommand: `! grep -q invalid "$EPILOG_RENDER_FILE"`,
	}
	const reload = `cat "$EPILOG_RENDER_FILE" >> reloads`
	steps := []struct {
		name, content, reloadCommand, expectedFile, expectedReloads string
		expectsError                                                bool
	}{
		{"first version", "a", reload, "a", "a", false},
		{"same content", "a", reload, "a", "a", false},
		{"failed check", "invalid", reload, "a", "a", true},
		{"failed reload", "b", "false", "b", "a", true},
		{"repeated reload", "b", reload, "b", "ab", false},
	}
	for _, step := range steps {
		file.ReloadCommand = step.reloadCommand
		_, err := file.Install(t.Context(), []byte(step.content))
		content, _ := os.ReadFile(file.Path)
		reloads, _ := os.ReadFile("reloads")
		if (err != nil) != step.expectsError || string(content) != step.expectedFile || string(reloads) != step.expectedReloads {
			t.Fatalf("file = %q, reloads = %q, error = %v, expected %+v", content, reloads, err, step)
		}
	}
	if temporary, _ := filepath.Glob(".*"); len(temporary) > 0 {
		t.Errorf("temporary files %q remain", temporary)
	}
	file.CheckCommand, file.CommandTimeout = "sleep 600", 10*time.Millisecond
	if _, err := file.Install(t.Context(), []byte("c")); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("error = %v, expected a timeout", err)
	}
}
