package compat

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// drawNginxStatements joins each of keys with a value, in the layouts and quotes that nginx reads.
func (m *mapTest) drawNginxStatements(keys []string) string {
	var content strings.Builder
	for _, key := range keys {
		value := m.drawRarely(m.drawOne("allow", "deny", `"a b"`, `'x;y'`, `a#b`, `"\"\\"`, `a\b`, `""`, "a}", "\u00a0é"),
			"$request_method", `"a\tb"`)
		content.WriteString(key + m.drawOne(" ", "\t", "\n  ") + value + m.drawOne(";\n", ";\r\n", " ; ", "; # a b;\n"))
	}
	return content.String()
}

func (m *mapTest) drawNginxMap() proxyFile {
	var keys, subjects []string
	hasHostnames := m.random.IntN(4) == 0
	for range 2 + m.random.IntN(4) {
		name := m.drawText(3, "Shop", "api", "/", "-", "É", "#", strings.Repeat("Long", 8))
		name = m.drawOne("a", "B", "/") + name + m.drawRarely(m.drawOne("", ".Example"), ";", " ", "'")
		isEqual := func(other string) bool { return foldASCIICase(other) == foldASCIICase(name) }
		if slices.ContainsFunc(subjects, isEqual) {
			continue // nginx does not start with two such keys.
		}
		subjects = append(subjects, name, strings.ToUpper(name), strings.ToLower(name), "www."+name, name+".")
		key := `"` + m.drawRarely("", "~", "~*", `\\`, ".", `\\.`, "*.") + name + `"`
		if key == `"`+name+`"` && !strings.ContainsAny(name, "; ") && m.random.IntN(2) == 0 {
			key = name
		}
		keys = append(keys, key)
	}
	keys = slices.Concat(keys, strings.Fields(m.drawRarely("", "default", `\default`, "DEFAULT")))
	content := "first a;\n" + m.drawNginxStatements(keys)
	if hasHostnames {
		content = "hostnames;\n" + content
	}
	return proxyFile{content, append(subjects, "default", "other")}
}

func (m *mapTest) drawNginxGeo() proxyFile {
	var keys []string
	for range 2 + m.random.IntN(4) {
		keys = append(keys, m.drawProxyNetwork())
	}
	return proxyFile{m.drawNginxStatements(keys), append(addressSubjects, "::ffff:10.1.2.3")}
}

// drawNginxRanges returns ranges in an order that nginx loads. It lets a later range replace part of an earlier
// one, and the whole of one that fills a /16.
func (m *mapTest) drawNginxRanges() proxyFile {
	keys := slices.DeleteFunc([]string{
		"10.2.0.0-10.2.255.255", "10.0.0.0-10.3.255.255", "10.0.0.1-10.0.0.14", "10.0.0.4-10.0.0.6",
		"10.1.2.3-10.1.2.3", "192.0.2.1-192.0.2.200",
	}, func(string) bool { return m.random.IntN(3) == 0 })
	return proxyFile{"ranges;\n" + m.drawNginxStatements(append(keys, "9.9.9.9-9.9.9.10")), addressSubjects}
}

// compareInNginx loads each file in a block of the given directive. If isWholeBlock, the file holds that block.
func (test *importTest) compareInNginx(directive string, isWholeBlock bool, drawFile func() proxyFile) {
	var fileCount int
	files := test.importFiles(func() proxyFile {
		file := drawFile()
		if fileCount++; isWholeBlock {
			file.content = fmt.Sprintf("%s $http_subject $original_%d {\n%s}\n", directive, fileCount, file.content)
		}
		return file
	})
	blocks, locations := "map_hash_bucket_size 256; variables_hash_max_size 65536;", ""
	for i, file := range files {
		original, rendered := fmt.Sprintf("$original_%d", i), fmt.Sprintf("$rendered_%d", i)
		if isWholeBlock {
			original = strings.Fields(file.content)[2]
			blocks += fmt.Sprintf("include %s;\n", file.originalPath)
		} else {
			blocks += fmt.Sprintf("%s $http_subject %s { include %s; }\n", directive, original, file.originalPath)
		}
		// A notice of apply says to keep this parameter in the block.
		parameter := ""
		if strings.Contains(file.content, "hostnames;") {
			parameter = "hostnames;"
		}
		blocks += fmt.Sprintf("%s $http_subject %s { %s include %s; }\n",
			directive, rendered, parameter, file.renderedPath)
		for name, variable := range map[string]string{"original": original, "rendered": rendered} {
			locations += fmt.Sprintf("location = /%d/%s { if (%s = '') { return 200 %s; } return 200 %[3]s; }\n",
				i, name, variable, noMatch)
		}
	}
	test.compareFiles(test.startNginxWithDirectives(blocks, locations), files)
}

func TestImportedNginxFilesGiveTheSameAnswers(t *testing.T) {
	cluster := startMapTest(t, "nginx").Cluster
	for _, format := range []struct {
		name, directive string
		drawFile        func(*mapTest) proxyFile
		renderFlags     []string
	}{
		{"map", "map", (*mapTest).drawNginxMap, []string{"nginx-map", "--nginx-ignore-case"}},
		{"geo", "geo", (*mapTest).drawNginxGeo, []string{"nginx-geo"}},
		{"ranges", "geo", (*mapTest).drawNginxRanges, []string{"nginx-geo"}},
	} {
		for extension, isWholeBlock := range map[string]bool{".conf": true, ".map": false} {
			t.Run(format.name+extension, func(t *testing.T) {
				test := startImportTest(t, cluster)
				test.extension, test.renderFlags = extension, format.renderFlags
				test.compareInNginx(format.directive, isWholeBlock,
					func() proxyFile { return format.drawFile(test.mapTest) })
			})
		}
	}
}

// $host is in lower case, so an exact map finds a key that nginx had folded only if apply folds it too.
func TestImportedNginxKeyWithCapitalsMatchesInExactBlocks(t *testing.T) {
	m := startMapTest(t, "nginx")
	m.RequireSuccess("apply", "--prefix", "routes/", m.WriteFile("hosts.map", "Shop.Example blue;\n"))
	address := m.startNginxWithDirectives(m.renderNginxBlocks("$http_subject", "64"), "return 200 $answer;")
	answers := map[string]string{"shop.example": "blue", "other.example": noMatch}
	m.compareAnswers("blocks", address, []string{"shop.example", "other.example"},
		func(subject string) string { return answers[subject] })
}
