package input

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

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
	// Excel's "CSV (Macintosh)" ends each line in CR. Beside an LF, a CR is refused as part of a line.
	if bytes.IndexByte(head, '\n') < 0 && bytes.IndexByte(bytes.TrimRight(head, "\r"), '\r') >= 0 {
		p.addNotice(1, "the lines end in a carriage return (CR), and each is read as LF")
		text = bufio.NewReaderSize(textfile.ReplaceCarriageReturns(text), headSize)
		head, _ = text.Peek(len(head))
	}
	if p.Format != Etcdctl && etcdctlPattern.Match(head) {
		return &textfile.LineError{Line: 1, Err: errEtcdctlOutput}
	}
	if p.Format == "" || p.Format == AutoFormat {
		p.Format, p.isACL = p.detectFormat(strings.ToLower(extension), head), strings.EqualFold(extension, ".acl")
	}
	parse, isKnown := parsersByFormat[p.Format]
	if !isKnown {
		return fmt.Errorf("extension %q is not a known format; pass --format, or first unpack an archive "+
			"or save a spreadsheet as CSV", extension)
	}
	if p.Format == JSONLines || p.Format == JSON || p.Format == YAML || p.Format == TOML {
		p.markApplied(flattenFlag)
	}
	p.records.Options = p.Options
	return parse(p, text)
}

// detectFormat returns the format of a file that starts with head, or "".
func (o *Options) detectFormat(extension string, head []byte) Format {
	format := formatsByExtension[extension]
	switch {
	case format != YAML && o.startsWithRecord(head): // Such as the output of `export > dump.json`.
		return JSONLines
	case format == JSONLines && bytes.HasPrefix(bytes.TrimSpace(head), []byte("[")):
		return JSON
	case format == List && documentPattern.Match(head):
		return JSON
	case (format == List || format == HAProxyMap) && nginxMapPattern.Match(head):
		return NginxMap
	case format == HAProxyMap && o.HAProxyMatch == "" && statementPattern.Match(head):
		return NginxMap
	}
	return format
}

// startsWithRecord reports whether head starts with a record of JSON Lines, and not with a mapping.
//
// Only the options and the first object decide that, never what follows it. Otherwise a feed that shrinks
// to one record would become a mapping, and its field names would replace the keys that it still lists.
func (o *Options) startsWithRecord(head []byte) bool {
	head = bytes.TrimSpace(head)
	decoder := jsontext.NewDecoder(bytes.NewReader(head), jsontext.AllowDuplicateNames(true))
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '{' {
		return false
	}
	var fields record
	var err error
	for err == nil && decoder.PeekKind() == '"' {
		var name jsontext.Token
		if name, err = decoder.ReadToken(); err == nil {
			found, _ := o.findRole(name.String())
			fields.has[found], err = true, decoder.SkipValue()
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	isOneLine := !bytes.Contains(head[:decoder.InputOffset()], []byte("\n"))
	// A member that is longer than head hides those after it.
	mayHaveMore := isOneLine && errors.Is(err, io.ErrUnexpectedEOF)
	hasEntry := fields.hasKey() && (fields.hasValue() || o.ListValue != nil || mayHaveMore) ||
		fields.hasValue() && mayHaveMore
	// A feed may start with a record of metadata, which has no key.
	isDeclared := o.KeyColumn != "" && o.getKeyColumnNumber() == 0
	return hasEntry || fields.has[namedKeyRole] || isOneLine && (isDeclared || recordPattern.Match(head))
}
