package ownership

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
)

// commandKind is the command's name on the command line, where it has one.
type commandKind string

const (
	kindPut          commandKind = "put"
	kindImport       commandKind = "import"
	kindVersionedPut commandKind = "txn keep_versions"
	kindDelete       commandKind = "del"
	kindDeletePrefix commandKind = "del --yes"
	kindExpiry       commandKind = "(expiry)"
	kindApply        commandKind = "apply"
	kindDiff         commandKind = "diff"
	kindRollback     commandKind = "rollback"
	kindMark         commandKind = "history mark"
	kindUnmark       commandKind = "history unmark --yes"
	kindFreeze       commandKind = "freeze set"
	kindUnfreeze     commandKind = "freeze remove"
)

// command is one request of a user.
type command struct {
	// ID is unique in a run, and is sent as the commit's message.
	ID          int
	Kind        commandKind
	Prefix, Key string
	Value       value
	Input       map[string]value
	Tag         string
	// Target is "previous", a tag, or "" for a rollback to Index.
	Target string
	// Index is the target of a rollback, or the --if-unchanged-since of an apply if it is not 0.
	Index uint64
	// IndexAge, if it is not 0, makes the driver set Index to the index that many commands ago.
	IndexAge int

	HasPrune, HasYes, HasDeleteAdded, HasOverride, HasFreeze bool
	// HasDuplicateKey adds two lines with different values of one key to Input.
	HasDuplicateKey bool
	UsesHTTP        bool
}

func (c *command) getSubject() string {
	if c.Key != "" {
		return c.Key
	}
	return c.Prefix
}

// getRoot returns the first segment of a key or a prefix. Commands under different roots are independent.
func getRoot(key string) string {
	root, _, _ := strings.Cut(key, "/")
	return root
}

func (c *command) getMessage() string { return fmt.Sprintf("command %d", c.ID) }

func (c *command) getTarget() string {
	if c.Target != "" {
		return c.Target
	}
	return strconv.FormatUint(c.Index, 10)
}

// listArguments returns the command line, without the flags for output and connection.
func (c *command) listArguments() []string {
	arguments := strings.Fields(string(c.Kind))
	addIf := func(condition bool, added ...string) {
		if condition {
			arguments = append(arguments, added...)
		}
	}
	addIf(c.Prefix != "", "--prefix", c.Prefix)
	addIf(c.Key != "" && c.Kind != kindImport, c.Key)
	addIf(c.Value.exists() && c.Kind != kindImport, c.Value.Text)
	addIf(c.Value.TTL != 0, "--ttl", c.Value.TTL.String())
	addIf(c.Kind == kindApply || c.Kind == kindDiff || c.Kind == kindImport, "-", "--format", "jsonl")
	addIf(c.Kind == kindRollback, "--to", c.getTarget())
	addIf(c.Kind == kindApply && c.Index != 0, "--if-unchanged-since", strconv.FormatUint(c.Index, 10))
	addIf(c.Tag != "", "--tag", c.Tag)
	addIf(c.HasPrune, "--prune")
	addIf(c.HasYes, "--yes")
	addIf(c.HasDeleteAdded, "--delete-added")
	addIf(c.HasOverride, "--override")
	addIf(c.HasFreeze, "--freeze")
	return arguments
}

// buildRecord returns the members of a line of JSON Lines.
func buildRecord(key string, v value) map[string]any {
	record := map[string]any{"key": key, "value": v.Text}
	if v.TTL != 0 {
		record["ttl"] = v.TTL.String()
	}
	if v.ExpiresAt != 0 {
		record["expires_at"] = time.UnixMicro(v.ExpiresAt).UTC().Format(time.RFC3339Nano)
	}
	return record
}

func (c *command) formatStandardInput() string {
	var records []map[string]any
	for _, key := range listKeys("", c.Input) {
		records = append(records, buildRecord(key, c.Input[key]))
	}
	if c.Kind == kindImport {
		records = append(records, buildRecord(c.Key, value{Text: c.Value.Text}))
	}
	if c.HasDuplicateKey {
		key := c.Prefix + "duplicate"
		records = append(records, buildRecord(key, value{Text: "a"}), buildRecord(key, value{Text: "b"}))
	}
	var lines []byte
	for _, record := range records {
		line, _ := json.Marshal(record) // A map of strings always encodes.
		lines = append(append(lines, line...), '\n')
	}
	return string(lines)
}

// buildTransaction returns the HTTP request that does what the command does, or nil if there is none.
func (c *command) buildTransaction() *client.Txn {
	request := &client.Txn{Message: c.getMessage(), Override: c.HasOverride}
	addPut := func(key string, v value) {
		put := client.Op{Kind: client.OpPut, Key: key, Value: []byte(v.Text), TTL: v.TTL}
		if v.ExpiresAt != 0 {
			put.ExpiresAt = time.UnixMicro(v.ExpiresAt)
		}
		request.Ops = append(request.Ops, put)
	}
	publication := &client.Publication{
		Prefix: c.Prefix, Prune: c.HasPrune, Confirmed: &client.Confirmation{All: c.HasYes},
	}
	switch {
	case c.HasDeleteAdded || c.HasDuplicateKey || c.HasFreeze:
		return nil
	case c.Kind == kindPut:
		addPut(c.Key, c.Value)
	case c.Kind == kindVersionedPut:
		addPut(c.Key, c.Value)
		request.KeepVersions = &c.Prefix
	case c.Kind == kindDelete:
		request.Ops = []client.Op{{Kind: client.OpDelete, Key: c.Key}}
	case c.Kind == kindDeletePrefix:
		request.Ops = []client.Op{{Kind: client.OpDeletePrefix, Key: c.Prefix}}
	case c.Kind == kindRollback:
		publication.RollbackTo, request.RuleSet = c.getTarget(), publication
	case c.Kind == kindApply && c.IndexAge == 0:
		for _, key := range listKeys("", c.Input) {
			addPut(key, c.Input[key])
		}
		publication.Complete, publication.Tag, request.RuleSet = true, c.Tag, publication
	default:
		return nil
	}
	return request
}

func (c *command) String() string {
	text := fmt.Sprintf("#%d %s", c.ID, strings.Join(c.listArguments(), " "))
	text = strings.Replace(text, " - --format jsonl", "", 1)
	if c.Kind == kindImport {
		text += " " + c.Key + "=" + c.Value.Text
	}
	for _, key := range listKeys("", c.Input) {
		text += " " + key + "=" + c.Input[key].String()
	}
	if c.HasDuplicateKey {
		text += " (duplicate key)"
	}
	if c.UsesHTTP {
		text += " (HTTP)"
	}
	return text
}

func (v value) String() string {
	switch {
	case v.TTL != 0:
		return fmt.Sprintf("%s(ttl %s #%d)", v.Text, v.TTL, v.Writer)
	case v.ExpiresAt != 0:
		return fmt.Sprintf("%s(until %s)", v.Text, time.UnixMicro(v.ExpiresAt).UTC().Format("2006 15:04:05.000"))
	}
	return v.Text
}
