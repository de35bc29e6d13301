package render

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// NginxLookup holds the parameters of an nginx map or geo block.
type NginxLookup struct {
	// Source is the text to look up, such as $uri. Variable gets the value of that key, or else Default.
	Source, Variable, Default string
}

// nginxVariablePattern leaves room for the prefixes of the derived names in nginx's hash table of variables.
var nginxVariablePattern = regexp.MustCompile(`^\$?([A-Za-z_]\w{0,31})$`)

// nginxGeoSourcePattern matches what geo accepts as its address, which unlike the source of a map is not text.
var nginxGeoSourcePattern = regexp.MustCompile(`^\$\w+$`)

// parseVariable returns Variable without its $.
func (l NginxLookup) parseVariable() (name string, err error) {
	match := nginxVariablePattern.FindStringSubmatch(l.Variable)
	if match == nil {
		return "", fmt.Errorf("--nginx-variable is %q, expected a name of up to 32 letters, digits and underscores",
			l.Variable)
	}
	return match[1], nil
}

// nginxComparedText joins the key that the hash table found, the source, and the request's captures.
// No client can put the random $request_id into a field, and a configuration that does adds no line break.
const nginxComparedText = `${request_id}\n${epilog_key_%s}\n%s${request_id}\n` +
	`$1${request_id}\n$2${request_id}\n$3${request_id}\n$4${request_id}\n$5${request_id}\n` +
	`$6${request_id}\n$7${request_id}\n$8${request_id}\n$9`

// nginxMismatchCondition matches a key that is neither empty nor the source.
const nginxMismatchCondition = `([^\n]++)\n(?!\g{11}\g{10})`

// formatNginxPattern returns an escaped pattern for each nginxComparedText that has a match of condition at its key.
// A match replaces the request's captures, so groups 1 to 9 capture them again. Groups are numbered from the left,
// so the second alternative runs first: it sets the separator (10), and tests condition.
func formatNginxPattern(condition string) string {
	return nginxEscaper.Replace(`~(?s)^(?:(?(10)` + strings.Repeat(`(.*?)\g{10}`, 8) + `(.*)` +
		`|(.{33})` + condition + `.*?\g{10})){2}`)
}

// NewNginxBlocksFormatter returns a Formatter of whole map blocks to include in an nginx http block.
// Unlike the lines of NewNginxMapFormatter, they respect case: one map finds the value, a second
// the key as it is spelled, and a third compares that with the source.
func NewNginxBlocksFormatter(bucketSize int, lookup NginxLookup) (Formatter, error) {
	name, err := lookup.parseVariable()
	if err != nil {
		return nil, err
	}
	if !strings.Contains(lookup.Source, "$") {
		return nil, fmt.Errorf("--nginx-source is %q, expected text with a variable, such as '$uri'", lookup.Source)
	}
	source, sourceErr := escapeNginxLiteral(lookup.Source)
	defaultValue, defaultErr := quoteNginx(lookup.Default)
	if err := cmp.Or(sourceErr, defaultErr); err != nil {
		return nil, fmt.Errorf("quote --nginx-source and --nginx-default: %w", err)
	}
	return func(output *Output, snapshot *Snapshot) error {
		output.writeStrings(fileHeader, `map "`, source, `" $epilog_value_`, name, " {\ndefault ", defaultValue, ";\n")
		hashedKeys := writeNginxEntries(output, snapshot, bucketSize, true)
		output.writeStrings("}\n", `map "`, source, `" $epilog_key_`, name, " {\n")
		for _, key := range hashedKeys {
			pattern := nginxEscaper.Replace(protectNginxKey(key))
			output.writeStrings(`"`, pattern, `" "`, nginxEscaper.Replace(key), "\";\n")
		}
		output.writeStrings("}\n", `map "`, fmt.Sprintf(nginxComparedText, name, source), `" $`, name, " {\n",
			`"`, formatNginxPattern(nginxMismatchCondition), `" `, defaultValue, ";\n",
			// In a cloned subrequest, a failed match also discards the captures. So the last pattern always matches.
			`"`, formatNginxPattern(""), `" $epilog_value_`, name, ";\n",
			"default $epilog_value_", name, ";\n}\n")
		writeNginxFingerprintVariable(output, name, computeDigest(snapshot, "nginx-map", bucketSize, lookup))
		return nil
	}, nil
}

// NewNginxGeoBlockFormatter returns a Formatter of a whole geo block to include in an nginx http block.
// An empty lookup.Source selects the client's address.
func NewNginxGeoBlockFormatter(lookup NginxLookup) (Formatter, error) {
	name, err := lookup.parseVariable()
	if err != nil {
		return nil, err
	}
	if lookup.Source != "" && !nginxGeoSourcePattern.MatchString(lookup.Source) {
		return nil, fmt.Errorf("--nginx-source is %q, expected one variable, such as '$remote_addr'", lookup.Source)
	}
	defaultValue, err := escapeNginxLiteral(lookup.Default)
	if err != nil {
		return nil, fmt.Errorf("quote --nginx-default: %w", err)
	}
	return func(output *Output, snapshot *Snapshot) error {
		output.writeStrings(fileHeader, "geo ", lookup.Source, " $", name, " {\ndefault \"", defaultValue, "\";\n")
		writeNginxNetworks(output, snapshot)
		output.writeStrings("}\n")
		writeNginxFingerprintVariable(output, name, computeDigest(snapshot, "nginx-geo", lookup))
		return nil
	}, nil
}

// writeNginxFingerprintVariable defines $epilog_loaded_NAME. It does so without a probe too, since a configuration that
// reads the variable must load after `render --once`. It uses geo, because map_hash_bucket_size may not follow a map.
func writeNginxFingerprintVariable(output *Output, name string, digest snapshotDigest) {
	output.fingerprint = fingerprint{Value: digest.formatValue()}
	output.writeStrings("geo $epilog_loaded_", name, " { default ", output.fingerprint.Value, "; }\n")
}
