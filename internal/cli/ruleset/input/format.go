package input

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// Format is the syntax of a file.
type Format string

// The formats. AutoFormat chooses by extension and by the first lines. With Files,
// each file is one value, and its path inside the directory is the key.
const (
	AutoFormat Format = "auto"
	JSONLines  Format = "jsonl"
	JSON       Format = "json"
	YAML       Format = "yaml"
	TOML       Format = "toml"
	CSV        Format = "csv"
	List       Format = "list"
	HAProxyMap Format = "haproxy-map"
	NginxMap   Format = "nginx-map"
	Consul     Format = "consul"
	Etcdctl    Format = "etcdctl"
	Files      Format = "files"
)

// headSize is how much of a file detectFormat sees.
const headSize = 16 << 10

var (
	parsersByFormat = map[Format]func(*parser, io.Reader) error{
		JSONLines: (*parser).parseJSONLines, JSON: (*parser).parseJSON, YAML: (*parser).parseYAML,
		TOML: (*parser).parseTOML, CSV: (*parser).parseCSV, List: (*parser).parseList,
		HAProxyMap: (*parser).parseHAProxyMap, NginxMap: (*parser).parseNginxMap,
		Consul: (*parser).parseForeignExport, Etcdctl: (*parser).parseForeignExport,
	}
	formatsByExtension = map[string]Format{
		".jsonl": JSONLines, ".ndjson": JSONLines, ".json": JSON, ".yaml": YAML, ".yml": YAML, ".toml": TOML,
		".csv": CSV, ".tsv": CSV, ".map": HAProxyMap,
		"": List, ".txt": List, ".list": List, ".lst": List, ".acl": List, ".blocklist": List, ".hosts": List,
		".netset": List, ".ipset": List, ".conf": List, ".zone": List, ".deny": List,
	}
	recordPattern   = regexp.MustCompile(`^\s*\{\s*"(key|value)(_base64)?"\s*:`)
	documentPattern = regexp.MustCompile(`^\s*(\{|\[\s*["{\]])`)
	etcdctlPattern  = regexp.MustCompile(`^\s*\{\s*"header"\s*:\s*\{\s*"cluster_id"`)
	nginxMapPattern = regexp.MustCompile(`(?m)^\s*(map|geo)\s[^#\n]*\{`)
	// statementPattern matches text whose first line other than comments ends in ";".
	statementPattern = regexp.MustCompile(`^(\s*#.*)*\s*[^#\s].*;[ \t]*(#.*)?(\r|\n|$)`)
)

func (p *parser) parseText(input io.Reader, extension string) error {
	text := bufio.NewReaderSize(textfile.Decode(input), headSize)
	head, err := text.Peek(headSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err != nil && len(bytes.TrimSpace(head)) == 0 {
		return nil
	}
	if p.Format != Etcdctl && etcdctlPattern.Match(head) {
		return &textfile.LineError{Line: 1, Err: errEtcdctlOutput}
	}
	if p.Format == "" || p.Format == AutoFormat {
		p.Format = detectFormat(strings.ToLower(extension), head)
	}
	parse, isKnown := parsersByFormat[p.Format]
	if !isKnown {
		return fmt.Errorf("extension %q is not a known format; pass --format, or first unpack an archive "+
			"or save a spreadsheet as CSV", extension)
	}
	p.records.Options = p.Options
	return parse(p, text)
}

// detectFormat returns the format of a file that starts with head, or "".
func detectFormat(extension string, head []byte) Format {
	format := formatsByExtension[extension]
	switch {
	case format != YAML && startsWithRecord(head): // Such as the output of `export > dump.json`.
		return JSONLines
	case format == JSONLines && bytes.HasPrefix(bytes.TrimSpace(head), []byte("[")):
		return JSON
	case format == List && documentPattern.Match(head):
		return JSON
	case (format == List || format == HAProxyMap) && nginxMapPattern.Match(head):
		return NginxMap
	case format == HAProxyMap && statementPattern.Match(head):
		return NginxMap
	}
	return format
}

// startsWithRecord reports whether head starts with an object that has a key and a
// value, or with one that fills its line and is followed by another.
func startsWithRecord(head []byte) bool {
	head = bytes.TrimSpace(head)
	decoder := jsontext.NewDecoder(bytes.NewReader(head))
	var members map[string]jsontext.Value
	if err := json.UnmarshalDecode(decoder, &members); err != nil {
		return recordPattern.Match(head)
	}
	object, rest := head[:decoder.InputOffset()], bytes.TrimSpace(head[decoder.InputOffset():])
	return members["key"] != nil && members["value"] != nil ||
		!bytes.Contains(object, []byte("\n")) && (recordPattern.Match(object) || bytes.HasPrefix(rest, []byte("{")))
}
