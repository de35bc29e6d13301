package input

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const fileProviderSuffix = "@file"

var (
	// traefikObjectPattern captures the root, the protocol, the kind and the name of the object that a key is in.
	traefikObjectPattern = regexp.MustCompile(`(?i)^(|.*?/)(http|tcp|udp|tls)/` +
		`(routers|services|middlewares|serversTransports|certificates|options|stores)/([^/]+)`)
	// traefikReferencePattern captures the field at the end of a key whose value is the name of another object.
	traefikReferencePattern = regexp.MustCompile(`(?i)/(?:(middlewares|parentRefs)/\d+|` +
		`(service|fallback|serversTransport|options)|(?:services|mirrors)/\d+/(name))$`)
	// traefikKindsByField is indexed by the lower-case fields of traefikReferencePattern.
	traefikKindsByField = map[string]string{
		"middlewares": "middlewares", "parentrefs": "routers", "serverstransport": "serverstransports",
		"options": "options", "service": "services", "fallback": "services", "name": "services",
	}
	// traefikLookalikePattern matches a top-level name that only starts like one of Traefik's.
	traefikLookalikePattern = regexp.MustCompile(`(?i)^(http|tcp|udp|tls)[^/]`)
)

// traefikObject identifies a router, service or other named object. protocol and kind are in lower case.
type traefikObject struct{ root, protocol, kind, name string }

// traefikFinding is a key that Traefik would misread, depending on the rest of the input.
type traefikFinding struct {
	path, key string
	line      int
}

func (f traefikFinding) buildError(cause error) error {
	return &Error{Path: f.path, Err: newTraefikError(f.line, f.key, cause)}
}

type traefikReference struct {
	traefikFinding
	target traefikObject
}

// traefikConfiguration finds what only all files of a source together show.
//
// An object that moves from a file to Epilog changes its provider, so "auth@file" no longer names it, and Traefik
// disables the router. A reference to an object that the source does not define is right, since that one may stay in
// a file. And the file provider ignores a top-level name such as "http-defaults", which often holds YAML anchors,
// while the etcd provider decodes every name that starts with "http", and rejects the whole prefix.
type traefikConfiguration struct {
	objects    map[traefikObject]bool
	references []traefikReference
	// isAtPrefix is set if the prefix is the root of some object. lookalike matters only then.
	isAtPrefix bool
	lookalike  *traefikFinding
}

// recordTraefikEntry records a flattened entry, whose key includes the prefix.
func (p *parser) recordTraefikEntry(entry Entry, line int) {
	c, finding := &p.source.traefik, traefikFinding{p.path, entry.Key, line}
	if c.lookalike == nil && traefikLookalikePattern.MatchString(entry.Key[len(p.Prefix):]) {
		c.lookalike = new(finding)
	}
	parts := traefikObjectPattern.FindStringSubmatch(entry.Key)
	if parts == nil {
		return
	} else if c.objects == nil {
		c.objects = map[traefikObject]bool{}
	}
	object := traefikObject{parts[1], strings.ToLower(parts[2]), strings.ToLower(parts[3]), parts[4]}
	c.objects[object], c.isAtPrefix = true, c.isAtPrefix || object.root == p.Prefix
	name, isOfFile := strings.CutSuffix(entry.Value, fileProviderSuffix)
	if !isOfFile {
		return
	}
	if fields := traefikReferencePattern.FindStringSubmatch(entry.Key); fields != nil {
		object.kind, object.name = traefikKindsByField[strings.ToLower(strings.Join(fields[1:], ""))], name
		if object.kind == "options" {
			object.protocol = "tls"
		}
		c.references = append(c.references, traefikReference{finding, object})
	}
}

// checkFindings runs after the last file.
func (c *traefikConfiguration) checkFindings() error {
	if c.isAtPrefix && c.lookalike != nil {
		return c.lookalike.buildError(errors.New("would reject every key, because this top-level name starts " +
			"with http, tcp, udp or tls; start it with x-"))
	}
	for _, reference := range c.references {
		if name := reference.target.name; c.objects[reference.target] {
			return reference.buildError(fmt.Errorf("would not find %.100q, because this input defines %.100q, "+
				"which is then no file's; remove %s", name+fileProviderSuffix, name, fileProviderSuffix))
		}
	}
	return nil
}
