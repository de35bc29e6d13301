package compat

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

var haproxyMatchTypes = []string{"str", "beg", "end", "sub", "dom", "dir", "reg", "int", "ip"}

// drawHAProxyKeys returns a few keys for matchType, and subjects that match none, one or several of them.
func (m *mapTest) drawHAProxyKeys(matchType string) (keys, subjects []string) {
	drawKey := [...]func() string{
		func() string { return m.drawText(2, "", "", "shop.", "Api.", ".") + m.drawOne("a.com", "shop.org") },
		func() string {
			return m.drawText(2, "/api", "/v2", "/a.b", "/Admin") + m.drawRarely("", "/", "#a", ";a")
		},
		func() string {
			return m.drawRarely("", "/", "//", ";", "!") + m.drawText(2, "bot", "Google", "é", "x")
		},
	}[m.random.IntN(3)]
	switch matchType {
	case "reg":
		drawKey = func() string {
			return m.drawText(2, "[Bb]ot", "Google", ".*x", "(a|b)", "/api") + m.drawRarely("", "$")
		}
		subjects = strings.Fields("bot Bot Googlebot a b x /api/a /apiBot Googlex botbot " +
			"GoogleGoogle /api/api aa ba xx z")
	case "int":
		drawKey = func() string { return m.drawOne("7", "10", "99", "100", "404", "07", "5:10", "9-100", "400:", ":8") }
		subjects = strings.Fields("0 5 7 8 9 10 11 99 100 101 404 500")
	case "ip":
		drawKey = func() string {
			return m.drawRarely(m.drawProxyNetwork(),
				"10.1.0.0/255.255.0.0", "10.0.0.0/0.0.0.255", "10.0.0.0/255.0.0.255")
		}
		subjects = addressSubjects
	}
	for range 2 + m.random.IntN(4) {
		keys = append(keys, drawKey())
	}
	if subjects != nil {
		return keys, subjects
	}
	for _, key := range keys {
		subjects = append(subjects, key, strings.ToLower(key), "www."+key, key+"/x", key[1:])
		for _, other := range keys {
			subjects = append(subjects, key+other, key+"/"+other)
		}
	}
	return keys, subjects
}

// drawHAProxyFile returns a map or an ACL file. Half of the files have the longest keys first, as careful authors do.
func (m *mapTest) drawHAProxyFile(matchType string, isMap bool) proxyFile {
	keys, subjects := m.drawHAProxyKeys(matchType)
	if m.random.IntN(2) == 0 {
		slices.Sort(keys)
		keys = slices.Compact(keys)
		slices.SortStableFunc(keys, func(a, b string) int { return len(b) - len(a) })
	}
	lineEnd := m.drawOne("\n", "\r\n", "\n\n", "\n# comment\n")
	var content strings.Builder
	for _, key := range keys {
		content.WriteString(m.drawOne("", "", " ", "\t") + key)
		if isMap {
			value := m.drawRarely(m.drawOne("allow", "deny", "https://a.example/?b=1,2#c"), "a  b", "a # b", "a\tb", `"a"`)
			content.WriteString(m.drawOne(" ", "\t", "   ") + value + m.drawOne("", "", " "))
		} else if matchType != "ip" && matchType != "int" {
			content.WriteString(m.drawRarely("", " # a", " b"))
		}
		content.WriteString(lineEnd)
	}
	return proxyFile{content.String(), subjects}
}

func (test *importTest) compareInHAProxy(matchType string, isMap bool) {
	test.renderFlags = []string{"haproxy-map"}
	if matchType == "ip" {
		test.renderFlags = []string{"haproxy-ip-map"}
	}
	files := test.importFiles(func() proxyFile { return test.drawHAProxyFile(matchType, isMap) })
	address := testcluster.FormatAddress(testcluster.ReservePorts(test.t))
	config := "defaults\n mode http\n timeout client 30s\nfrontend edge\n bind " + address + "\n"
	const reply, subject = " http-request return content-type text/plain ", "req.fhdr(subject)"
	for i, file := range files {
		isOriginal, isRendered := "{ path /"+strconv.Itoa(i)+"/original }", "{ path /"+strconv.Itoa(i)+"/rendered }"
		const lookup = reply + `lf-string "%%[` + subject + `,map_%s(%s,` + noMatch + `)]" if %s` + "\n"
		config += fmt.Sprintf(lookup, matchType, file.renderedPath, isRendered)
		if isMap {
			config += fmt.Sprintf(lookup, matchType, file.originalPath, isOriginal)
		} else {
			config += fmt.Sprintf(reply+"string 1 if %s { %s -m %s -f %s }\n",
				isOriginal, subject, matchType, file.originalPath)
		}
	}
	config += reply + "string " + noMatch + "\n"
	test.compareFiles(test.startProxy(address, "haproxy", "-db", "-f", test.WriteFile("haproxy.cfg", config)), files)
}

func TestImportedHAProxyFilesGiveTheSameAnswers(t *testing.T) {
	cluster := startMapTest(t, "haproxy").Cluster
	for _, matchType := range haproxyMatchTypes {
		for _, extension := range []string{".map", ".acl"} {
			t.Run(matchType+extension, func(t *testing.T) {
				test := startImportTest(t, cluster)
				test.extension, test.applyFlags = extension, []string{"--haproxy-match", matchType}
				test.compareInHAProxy(matchType, extension == ".map")
			})
			// Without the flag, these match types stand for the others, which get the same keys.
			undeclaredTypes := map[string][]string{
				".map": {"end", "sub", "dom", "dir", "reg", "int", "ip"}, ".acl": {"sub", "ip"},
			}
			if !slices.Contains(undeclaredTypes[extension], matchType) {
				continue
			}
			t.Run("undeclared-"+matchType+extension, func(t *testing.T) {
				test := startImportTest(t, cluster)
				test.extension = extension
				test.compareInHAProxy(matchType, extension == ".map")
			})
		}
	}
}
