package input

import (
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/store/match"
)

// A range is stored as the fewest networks that cover it. So each network of a nested range lies within one of the
// outer range's, and a lookup prefers it, unless the two are equal. The outer range must then leave that network out.
// For example, 192.0.0.0-192.0.2.255 is 192.0.0.0/23 and 192.0.2.0/24, and a row for the latter replaces it.
// Either row may come first, so rows are added only once all are known.

// rangeRow is a row of a file with a last column.
type rangeRow struct {
	entry     Entry
	from      origin
	addresses netipx.IPRange
}

func (p *parser) deferRangeRow(row rangeRow) error {
	p.rangeRows = append(p.rangeRows, row)
	return p.addAddressRule(addressRule{addresses: row.addresses, value: row.entry.Value, line: row.from.line})
}

// mapNestedNetworks returns, for each network of a row that lies within another, the narrowest row that has it.
func mapNestedNetworks(rows []rangeRow) map[netip.Prefix]*rangeRow {
	sorted := make([]*rangeRow, len(rows))
	for i := range rows {
		sorted[i] = &rows[i]
	}
	slices.SortStableFunc(sorted, func(a, b *rangeRow) int { return compareRanges(a.addresses, b.addresses) })
	narrowest := map[netip.Prefix]*rangeRow{}
	var maxAddress netip.Addr
	for _, row := range sorted {
		if maxAddress.Less(row.addresses.To()) {
			maxAddress = row.addresses.To()
			continue
		}
		for _, network := range row.addresses.Prefixes() {
			narrowest[network] = row
		}
	}
	return narrowest
}

// addRangeRows adds p.rangeRows in their order. checkAddressRules must have accepted them.
func (p *parser) addRangeRows() error {
	rows, visit := p.rangeRows, p.visit
	p.rangeRows = nil
	narrowest := mapNestedNetworks(rows)
	if len(narrowest) > 0 {
		defer func() { p.visit = visit }()
		p.visit = func(entry Entry, line int) error {
			network, _ := match.ParseNetwork(strings.TrimPrefix(entry.Key, p.Prefix))
			inner := narrowest[network]
			if inner == nil || inner.entry.Value == entry.Value {
				return visit(entry, line)
			}
			innerEntry := inner.entry
			if innerEntry.TTL == 0 && innerEntry.ExpiresAt == 0 {
				innerEntry.TTL = p.TTL
			}
			if computeLifetime(&innerEntry, p.now) < computeLifetime(&entry, p.now) {
				return textfile.Errorf(inner.from.line, "the range expires before the one around it on line %d, and "+
					"both need the key of %s; give them one expiry, or make the two disjoint", line, network)
			}
			return nil
		}
	}
	for _, row := range rows {
		if err := p.addEntry(row.entry, row.from); err != nil {
			return err
		}
	}
	return nil
}
