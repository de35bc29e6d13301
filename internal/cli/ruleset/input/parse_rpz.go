package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// defaultOrigin completes the relative names of a zone file without $ORIGIN.
const defaultOrigin = "rpz.invalid."

// lineCounter tracks the line of the last byte that dns.ZoneParser has read.
type lineCounter struct {
	*bytes.Reader
	line        int
	isLineEnded bool
}

func (c *lineCounter) ReadByte() (byte, error) {
	character, err := c.Reader.ReadByte()
	if err == nil && c.isLineEnded {
		c.line++
	}
	c.isLineEnded = character == '\n'
	return character, err
}

// parseRPZ reads the blocked names and addresses of a DNS response policy zone.
func (p *parser) parseRPZ(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	counter := &lineCounter{Reader: bytes.NewReader(text), line: 1}
	zone := dns.NewZoneParser(counter, defaultOrigin, "")
	zone.SetDefaultTTL(0)
	apex, previous := defaultOrigin, ""
	for resource, ok := zone.Next(); ok; resource, ok = zone.Next() {
		header := resource.Header()
		if header.Rrtype == dns.TypeSOA {
			apex = dns.CanonicalName(header.Name)
		}
		if dns.CanonicalName(header.Name) == apex {
			continue
		}
		trigger := strings.TrimSuffix(strings.TrimSuffix(dns.CanonicalName(header.Name), defaultOrigin), ".")
		parsed, err := parseRPZRule(resource, strings.TrimSuffix(trigger, "."+strings.TrimSuffix(apex, ".")), previous)
		if err != nil {
			err = p.refuseLine(counter.line, err)
		} else {
			previous = parsed.names[0]
			err = p.addListLine(parsed, counter.line)
		}
		if err != nil {
			return err
		}
	}
	if err := zone.Err(); err != nil {
		return textfile.Errorf(counter.line, "%w; pass --format if the file is not a DNS zone", err)
	}
	return nil
}

// parseRPZRule converts one record. previous is the name that the last one blocked.
func parseRPZRule(resource dns.RR, trigger, previous string) (listLine, error) {
	action := strings.TrimPrefix(resource.String(), resource.Header().String())
	if !slices.Contains([]string{".", "*.", "rpz-drop.", "0.0.0.0", "127.0.0.1", "::", "::1"}, action) {
		return listLine{}, fmt.Errorf("the rule for %.200q answers %.200q, which is not a block", trigger, action)
	}
	labels := strings.Split(trigger, ".")
	switch kind := labels[len(labels)-1]; {
	case trigger == "*."+previous:
		return listLine{names: []string{previous}, areHosts: true, coversSubdomains: true}, nil
	case kind == "rpz-nsip" || kind == "rpz-nsdname":
		return listLine{}, errors.New("a rule for name servers cannot be stored")
	case kind != "rpz-ip" && kind != "rpz-client-ip" || len(labels) < 3:
		return listLine{names: []string{trigger}, areHosts: true}, nil
	}
	// The labels are a prefix length, then an address backwards with zz for "::".
	groups := labels[1 : len(labels)-1]
	slices.Reverse(groups)
	address := strings.NewReplacer(":zz:", "::", ":zz", "::", "zz:", "::").Replace(strings.Join(groups, ":"))
	if len(groups) == 4 && !slices.Contains(groups, "zz") {
		address = strings.Join(groups, ".")
	}
	return listLine{names: []string{address + "/" + labels[0]}}, nil
}
