package render

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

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
		{"{{.Value | json}}", "caf\xe9", ""},
		{"{{json .}}", "\\\xe9", ""},
		{"{{.Value | json}}", "\ufffd\\ufffd", "\"\ufffd\\\\ufffd\""},
		{"{{.Value | json}}", "é\x7f\u0085\u0096\ufeff\uffff", `"é\u007f\u0085\u0096\ufeff\uffff"`},
		{"{{fromJSON .Value | json}}", "[\"caf\xe9\"]", ""},
		{"{{fromJSON .Value | nginx}}", `"\ud800"`, ""},
		{"{{.Value | raw}}", "x; y", "x; y"},
		{`{{if eq .Value "a b"}}yes{{end}}`, "a b", "yes"},
		{"{{with fromJSON .Value}}{{.host}}:{{.port}}{{end}}", `{"host":"h","port":8000000}`, "h:8000000"},
		{"{{range (fromJSON .Value).hosts}}{{.}}{{end}}", `{"hosts":["h;x"]}`, ""},
		{"{{range $name, $_ := fromJSON .Value}}{{$name}}{{end}}", `{"a;b":1}`, ""},
		{"{{(fromJSON .Value).host}}", `{}`, ""},
		{"{{(fromJSON .Value).host}}", `{"host":null}`, ""},
		{"{{.Value | haproxy}}", "%[req.hdr(cookie)]", ""},
		{`{{printf "%.12s" .Value | nginx}}`, "credential stuffing", ""},
		{`{{slice (print .Value) 0 5}}`, "a b", ""},
		{`{{printf "%.3s" (raw .Value) | nginx}}`, "a b c", `"a b"`},
		{"{{if (fromJSON .Value).weight}}on{{else}}off{{end}}", `{"weight":0}`, "off"},
		{"{{if (fromJSON .Value).weight}}on{{else}}off{{end}}", `{"weight":0.0}`, "off"},
		{"{{if gt (fromJSON .Value).weight 9}}{{(fromJSON .Value).x}}{{end}}", `{"weight":10,"x":1.50}`, "1.50"},
		{`{{index (fromJSON .Value) "a-b" | nginx}}`, `{}`, ""},
		{`{{index (fromJSON .Value) "a-b"}}`, `{}`, ""},
		{`{{or (index (fromJSON .Value) "a-b") "none"}}`, `{}`, "none"},
		{`{{index (fromJSON .Value) "a-b" 1}}`, `{"a-b":["x","y"]}`, "y"},
		{`{{with fromJSON .Value}}{{printf "%s:%s %q" .a .b .b}}{{end}}`, `{"a":"h","b":80}`, `h:80 "80"`},
		{`{{printf "%05d %[1]v %4[1]s" (fromJSON .Value)}}`, "80", "00080 80   80"},
		{`{{printf "%s" (fromJSON .Value)}}`, "[80,443]", ""},
		{`{{(fromJSON .Value).address}}`, `{"address":["::1]:80","disabled"]}`, ""},
		{`{{(fromJSON .Value).address}}`, `{"address":{"a":"b"}}`, ""},
		{`{{print (fromJSON .Value)}}`, `["a","b"]`, ""},
		{`{{fromJSON .Value | nginx}} {{fromJSON .Value | raw}}`, `["a","b"]`, `"[a b]" [a b]`},
		{"{{.Value | haproxy}}", "", ""},
		{`{{printf "%d" (fromJSON .Value)}}`, "1.5", ""},
		{`{{with fromJSON .Value}}{{print .a .b}} {{json .}}{{end}}`, `{"a":1,"b":2}`, `12 {"a":1,"b":2}`},
		{`{{printf "%d" .Value}}`, "80", ""},
		{`{{printf "%s %s" .Value}}`, "x", ""},
		{`{{printf "%s" .Key .Value}}`, "x", ""},
		{`{{printf "%s" (raw .Value)}}`, "5%!d(x)", "5%!d(x)"},
		{`{{index (fromJSON .Value) (index (fromJSON .Value) 0)}}`, `[1,"y"]`, "y"},
		{`{{if ne (index (fromJSON .Value) "a") nil}}set{{else}}unset{{end}}`, `{}`, "unset"},
		{`{{if eq (index (fromJSON .Value) "a") true}}on{{else}}off{{end}}`, `{}`, "off"},
		{`{{range index (fromJSON .Value) "a"}}{{.}}{{else}}none{{end}}`, `{}`, "none"},
		{`{{$a := index (fromJSON .Value) "a"}}{{if $a}}{{else}}{{with .Key}}{{$a}}{{end}}{{end}}`, `{}`, ""},
		{`{{printf "%v" (index (fromJSON .Value) "a")}}`, `{}`, ""},
		{`{{print (index (fromJSON .Value) "a")}}`, `{}`, ""},
		{`{{index (fromJSON .Value) "a" | raw}}`, `{}`, ""},
		{`{{range (fromJSON .Value).servers}}server {{.}};{{end}}`, `{"servers":3}`, ""},
		{`{{range $_ := index (fromJSON .Value) 0}}x{{end}}`, `[3]`, ""},
		{`{{range 2}}x{{end}}{{range $i, $v := fromJSON .Value}}{{$i}}{{$v}}{{end}}`, `[7]`, "xx07"},
		{`{{with fromJSON .Value}}{{lt .a .b}} {{ge .a .b}}{{end}}`, `{"a":10.0,"b":9.5}`, "false true"},
		{`{{with fromJSON .Value}}{{gt . 0}} {{le . 0.1}} {{lt . 0.1}}{{end}}`, `1e-1`, "true true false"},
		{`{{gt (fromJSON .Value) 9223372036854775807}}`, `9223372036854775808`, "true"},
		{`{{gt (fromJSON .Value) 1}}`, `1e9999999`, "true"},
		{`{{lt (fromJSON .Value) "9"}}`, `10.5`, ""},
		{`{{lt .Value "9"}} {{lt (len .Value) 9}}`, `10`, "true true"},
		{`{{lt .Value 9}}`, `10`, ""},
		{`{{lt (index (fromJSON .Value) "a") 9}}`, `{}`, ""},
		{`{{index (fromJSON .Value) 2}}`, `["x","y"]`, ""},
	}
	for _, test := range tests {
		format, err := ParseTemplate(test.action, "{{range .Items}}"+test.action+"{{end}}")
		if err != nil {
			t.Fatal(err)
		}
		checkFormat(t, format, test.expected, Item{"k", test.value})
	}
}

func TestStoredTextIsNeverAParameterOfNginxOrAFlagOfHAProxy(t *testing.T) {
	const quotedEntry, plainEntry = "{{nginx .Key}} {{nginx .Value}};", "{{.Key}} {{.Value}};"
	// An empty expectation is an error.
	tests := []struct{ action, key, value, expected string }{
		{quotedEntry, "default", "a", ""},
		{quotedEntry, "include", "/etc/passwd", ""},
		{quotedEntry, "~test", "a", ""},
		{quotedEntry, `\a`, "a", ""},
		{plainEntry, "default", "a", ""},
		{plainEntry, "proxy", "0.0.0.0/0", ""},
		{`"{{.Key}}" 1;`, "default", "", ""},
		{"map $a $b { # A; b\n  # c\n  " + plainEntry + " }", "default", "a", ""},
		{`{{printf "%s %s;" .Key .Value}}`, "default", "a", ""},
		{"{{$host := nginx .Key}}{{$host}} 1;", "~.", "", ""},
		{"{{nginx (fromJSON .Value).host}} 1;", "k", `{"host":"d\u0065fault"}`, ""},
		{"server_name a {{nginx .Key}};", "~.", "", ""},
		{"location {{nginx .Key}} { return 200; }", "~.", "", ""},
		{`{{printf "    %-20s %s;" (nginx .Key) (nginx .Value)}}`, "default", "a", ""},
		{`{{nginx .Key | printf "a b; %s c;"}}`, "default", "", ""},
		{`{{print "  " .Key " 1;"}}`, "default", "", ""},
		{`{{$line := printf "  %s 1;" .Key}}{{$line}}`, "default", "", ""},
		{"a b; # from {{json .FullKey}}\n" + quotedEntry, "default", "a", ""},
		{"{{nginx .Key}}\n    {{nginx .Value}};", "default", "a", ""},
		{"geo $a { " + plainEntry + " }", "delete", "a", ""},
		{"{{.Key}};", "hostnames", "", ""},
		{"location {{nginx .Key}} { return 200; }", "=/admin", "", ""},
		{"location {{.Key}} { return 200; }", "@admin", "", ""},
		{"location {{nginx .Key}} /a { return 200; }", "^~", "", ""},
		{"acl a path {{haproxy .Key}}", "-f", "", ""},
		{"http-request deny if { path {{.Key}} }", "-i", "", ""},
		{"http-request deny if { path -- {{haproxy .Key}} }", "}", "", ""},

		{quotedEntry, "a", "default", `"a" "default";`},
		{quotedEntry, "a", "~b", `"a" "~b";`},
		{"map $a $b { " + plainEntry + " }", "proxy", "192.0.2.1", "map $a $b { proxy 192.0.2.1; }"},
		{plainEntry, "proxy", "deny", "proxy deny;"},
		{plainEntry, "ranges", "deny", "ranges deny;"},
		{"{{.Key}} IN A {{.Value}} ; zone", "default", "192.0.2.1", "default IN A 192.0.2.1 ; zone"},
		{`{{printf "%s %-9s;" (raw .Key) .Value}}`, "default", "include", "default include  ;"},
		{"location = {{nginx .Key}} { return 200; }", "~a", "", `location = "~a" { return 200; }`},
		{plainEntry, "default.test", "include", "default.test include;"},
		{"{{.Key}}.test 1;", "default", "", "default.test 1;"},
		{"upstream {{.Key}} { server a; }", "default", "", "upstream default { server a; }"},
		{"{{raw .Key}} 1;", "default", "", "default 1;"},
		{`{{printf "default %s;" .Value}}`, "k", "a", "default a;"},
		{`{{if eq .Key "default"}}default {{.Value}};{{end}}`, "default", "a", "default a;"},
		{"{{.Key}}: {{.Value}}", "default", "-a", "default: -a"},
		{"acl a path -- {{haproxy .Key}}", "-f", "", "acl a path -- '-f'"},
		{"acl a hdr_val(a) {{.Value}}", "k", "-1", "acl a hdr_val(a) -1"},
	}
	for _, test := range tests {
		format, err := ParseTemplate(test.action, "{{range .Items}}"+test.action+"{{end}}")
		testutil.RequireNoError(t, err)
		checkFormat(t, format, test.expected, Item{test.key, test.value})
	}
}

func FuzzNginxStatements(f *testing.F) {
	f.Add("map $a ${b} { # c\n \"d\\\"\" 'e'; }} {;\"\\")
	f.Fuzz(func(t *testing.T, content string) {
		previousStart := -1
		for statement := range listNginxStatements(content) {
			for position, argument := range statement.arguments {
				statement.isNginxSyntax(position)
				if argument.start <= previousStart || !strings.HasPrefix(content[argument.textStart:], argument.text) {
					t.Fatalf("argument %+v follows one at offset %d", argument, previousStart)
				}
				previousStart = argument.start
			}
		}
	})
}

func TestSyntaxCheckKeepsNestedFormatsAndConstants(t *testing.T) {
	// An empty expectation is an error.
	for _, test := range []struct{ action, key, expected string }{
		{`a {{printf "%.8s" (print .Key "-backend")}};`, "proxy", "a proxy-ba;"},
		{`{{or .Key "default"}} 1;`, "", "default 1;"},
		{`{{or .Key "default"}} 1;`, "default", ""},
		{`{{$k := "default"}}{{if .Key}}{{$k = .Key}}{{end}}{{$k}} 1;`, "", "default 1;"},
		{`{{$k := "none"}}{{$key := .Key}}{{range 2}}{{$k}} 1;{{$k = $key}}{{end}}`, "default", ""},
		{`{{$names := "a"}}{{$names = printf "%s %s" $names (nginx .Key)}}server_name {{$names}};`, "~.", ""},
		{`{{$names := "~a"}}{{$names = printf "%s %s" $names .Key}}server_name {{$names}};`, "b", "server_name ~a b;"},
		{`{{$line := printf "server_name %s;" (nginx .Key)}}{{$line}}`, "~.", ""},
		{`{{printf "%40s" (printf "server_name %s;" (nginx .Key))}}`, "~.", ""},
		{`{{printf "%.7s" .Key | nginx}} 1;`, "defaults", ""},
		{`{{slice (print .Key) 1}} 1;`, "xdefault", ""},
		{`{{range $name, $_ := fromJSON .Key}}{{$name}} 1;{{end}}`, `{"default":1}`, ""},
		{`{{if eq (print .Key) "default"}}a {{len (print .Key)}};{{end}}`, "default", "a 7;"},
		{`a {{print .Key | printf "%x"}};`, "proxy", "a 70726f7879;"},
		{`{{printf "%-9s 1;" (printf "%s.a" .Key)}}`, "proxy", "proxy.a   1;"},
		{`{{printf "%-9s 1;" (print .Key)}}`, "default", ""},
		{`{{printf "~*%s" .Key | nginx}} 1;`, "bot", `"~*bot" 1;`},
		{`{{nginx (print "~^" .Key)}} 1;`, "bot", `"~^bot" 1;`},
		{`{{printf "%s" .Key | nginx}} 1;`, "default", ""},
		{`{{$p := printf "~*%s" .Key}}{{$p}} 1;`, "bot", "~*bot 1;"},
		{`{{$k := raw .Key}}{{$k}} 1;`, "~bot", "~bot 1;"},
		{`{{$k := "a"}}{{if .Key}}{{$k = .Key}}{{end}}{{$k}} 1;`, "default", ""},
	} {
		format, err := ParseTemplate(test.action, "{{range .Items}}"+test.action+"{{end}}")
		testutil.RequireNoError(t, err)
		checkFormat(t, format, test.expected, Item{test.key, "1"})
	}
}

// A result that passes through a variable is always tracked, so it is the reference for one that is printed at once.
func TestPrintedResultIsJudgedLikeAVariable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	chooseText := func() storedText {
		return storedText(choose("default", "include", "proxy", "ranges", "defaults", "de", "fault", "~a", "@a", "-i",
			"-5", "a-b", "}", "10.0.0.1", "a b", "$a", "pool-1"))
	}
	var syntaxCount int
	for range 10_000 {
		call := choose("nginx .Key", "haproxy .Key", "json .Key", "print .Key .Value", "println .Key", "html .Key",
			".Value | nginx", `print .Value " " .Key`, `printf "%s%s" .Key .Value`, `printf "%9s %s" (nginx .Key) .Value`)
		if random.IntN(3) > 0 {
			separator := choose("a b;", "a {", "}", "\n", `"`, "'", `"a"`, "'a'", "a\t", "a\r", "a", "#\n")
			call = "printf " + strconv.Quote(separator+"%s %s") + " .Key .Value"
		}
		before := choose("", "map $a $b { ", "geo $a { ", "location ", "server_name ", "acl a src ", "if { src ", `"`)
		after := choose(";", " 1;", `" 1;`, " { }", " /a { }")
		data := templateData{Items: []templateItem{{Key: chooseText(), Value: chooseText()}}}
		var outcomes [2]string
		for i, action := range []string{"{{" + call + "}}", "{{$result := " + call + "}}{{$result}}"} {
			parsed, err := parseCheckedTemplate("test", "{{range .Items}}"+before+action+after+"{{end}};")
			testutil.RequireNoError(t, err)
			content, err := executeTemplate(parsed, data)
			_, cause, _ := strings.Cut(fmt.Sprint(err), " at <") // What precedes it has the column.
			outcomes[i] = fmt.Sprint(content, err != nil, errors.Is(err, errArgumentIsSyntax), cause)
			if errors.Is(err, errArgumentIsSyntax) {
				syntaxCount++
			}
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("%s{{%s}}%s with %q gives %q, expected %q", before, call, after, data.Items[0], outcomes[0],
				outcomes[1])
		}
	}
	if syntaxCount < 500 {
		t.Errorf("%d executions found syntax, expected at least 500", syntaxCount)
	}
}

func BenchmarkProxyTemplate(b *testing.B) {
	snapshot := &Snapshot{Prefix: "hosts/"}
	for i := range 20_000 {
		snapshot.Items = append(snapshot.Items, Item{fmt.Sprintf("host-%d.test", i), fmt.Sprint("pool-", i%10)})
	}
	for name, text := range map[string]string{
		"quoted": "{{nginx .Key}} {{nginx .Value}}", "plain": "{{.Key}} {{.Value}}",
		"printf": `{{printf "%s %s" .Key .Value}}`,
	} {
		b.Run(name, func(b *testing.B) {
			format, err := ParseTemplate(name, "map $host $pool {\n{{range .Items}}"+text+";\n{{end}}}")
			for err == nil && b.Loop() {
				err = format(newOutput(io.Discard, snapshot.Prefix), snapshot)
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
