package render

import "testing"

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
		checkFormat(t, format, test.expected, Item{"k", test.value})
	}
}
