package openapi

import "github.com/invopop/jsonschema"

// parameter describes a name that has one type in every operation.
type parameter struct {
	schema      *jsonschema.Schema
	description string
}

// listParameters returns the parameters of paths, queries and headers, by name.
func listParameters() map[string]parameter {
	text, boolean := &jsonschema.Schema{Type: "string"}, &jsonschema.Schema{Type: "boolean"}
	integer := &jsonschema.Schema{Type: "integer", Format: "int64", Minimum: "0"}
	duration := &jsonschema.Schema{Type: "string", Examples: []any{"250ms", "30s", "1h"}}
	choose := func(values ...any) *jsonschema.Schema { return &jsonschema.Schema{Type: "string", Enum: values} }
	return map[string]parameter{
		"key":  {text, "The key, percent-encoded. A slash may be encoded or not."},
		"name": {text, "The name of the site or token."},

		"history":  {integer, "The history of the archive's block."},
		"sequence": {integer, "The sequence of that block."},
		"skip":     {boolean, "Starts at a later block if the node lacks the next one."},

		"min_index":     {integer, "Waits until the node has applied this index."},
		"index":         {integer, "The index to read at, to wait for, or of the newest history entry."},
		"timeout":       {duration, "Bounds the request's waits."},
		"max_staleness": {duration, "Fails if the node's staleness is higher or unknown."},
		"consistency":   {choose("local", "linearizable"), "`linearizable` waits for every acknowledged write."},
		"site":          {text, "A read sees this site's state, or the base with `-`. For the fleet, a list with commas."},
		"prefix":        {text, "A key prefix. An empty one selects every key."},
		"limit":         {integer, "The most items in a page."},
		"cursor":        {text, "The cursor of the preceding page."},
		"versions":      {boolean, "Rebuilds an index that the node no longer retains from kept versions."},
		"after":         {text, "Lists the keys after this one."},
		"before":        {text, "Lists the keys before this one. An empty value selects the last page."},
		"subject":       {text, "The text to match, without the prefix."},
		"address":       {text, "An IPv4 or IPv6 address."},
		"deny":          {text, "The prefix of the blocked networks."},
		"allow":         {text, "The prefix of the networks that are never blocked."},
		"header":        {text, "The header that holds the address, in place of `address`."},
		"from_index":    {integer, "The first index to deliver."},
		"progress_only": {boolean, "Sends no operations, but a line whenever the node's index grows."},
		"key_limit":     {integer, "The most keys and ranges listed in each entry."},
		"count_deleted": {boolean, "Counts the keys of each deleted range."},
		"to":            {text, "`previous`, a tag or an index."},
		"prune":         {boolean, "Also changes temporary values and nested rule sets."},
		"served_since":  {integer, "Omits from the evidence each site where a later commit has hidden a staged key."},
		"ended_within":  {duration, "Also lists each earlier rollout that was aborted, or has ended within this time."},
		"changes":       {boolean, "Lists the old and new item of each changed key."},
		"removed_since": {integer, "Ignored."},
		"removed_start": {text, "Ignored."},
		"since":         {&jsonschema.Schema{Type: "string", Format: "date-time"}, "Omits older entries."},
		"author":        {text, "Lists only the changes of this token."},

		"message":         {text, "The reason for the change, for the history or the audit."},
		"ttl":             {duration, "The key expires after this time."},
		"unchanged_since": {integer, "Fails if the guard was set after this index."},

		"max_lag":       {duration, "Fails if the node is further behind."},
		"region":        {text, "Regions, with commas."},
		"only":          {text, "Selectors such as `ring=canary`, with commas."},
		"role":          {choose("voter", "replica", "follower"), "Selects the nodes of one role."},
		"min_percent":   {&jsonschema.Schema{Type: "number", Maximum: "100"}, "The share of the sites that suffices."},
		"reuse":         {boolean, "Accepts reports from about a second before the request."},
		"names_only":    {boolean, "Lists only the names of the sites that are behind."},
		"render_prefix": {text, "A node counts once its renderers of this prefix have installed the index."},
		"full":          {boolean, "Reads every value instead of the hashes of the stored files."},
		"output":        {text, "The rendered file, as `HOST:PATH`."},

		"Idempotency-Key":     {text, "A request ID. A retry with it returns the first result."},
		"If-Match":            {text, "The key must have one of these entity tags, or exist with `*`."},
		"If-None-Match":       {text, "The key must have none of these entity tags, or be absent with `*`."},
		"Epilog-Exact-Keys":   {boolean, "Accepts keys that end like an address in a spelling that no lookup matches."},
		"Epilog-Deadline":     {text, "From `issueDeadline`. The leader refuses this attempt two minutes later."},
		"Epilog-File-Id":      {text, "Tells apart rendered files that have one name."},
		"Epilog-Probed":       {boolean, "The proxy itself has confirmed the index."},
		"Epilog-Ephemeral":    {duration, "Ends the registration after this long without a report."},
		"Epilog-Readback-Age": {duration, "How long ago the proxy's running rules were last read back."},
		"Epilog-Site":         {text, "The site whose state was rendered."},
	}
}
