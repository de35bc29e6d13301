package input

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
	"github.com/hulvane/epilog/internal/model/system"
)

// readStoredEntries returns what an import of content leaves, by key.
func readStoredEntries(content string, options Options, isStreamed bool) (map[string]Entry, error) {
	return readStoredPath(StandardInput, content, options, isStreamed)
}

// readStoredPath is readStoredEntries for the files at path.
func readStoredPath(path, content string, options Options, isStreamed bool) (map[string]Entry, error) {
	source, err := OpenSource(path, strings.NewReader(content), options)
	if err != nil {
		return nil, err
	}
	stored := map[string]Entry{}
	if isStreamed {
		return stored, source.Scan(func(entry Entry) error {
			stored[entry.Key] = entry
			return nil
		})
	}
	entries, err := source.Load()
	for _, entry := range entries {
		stored[entry.Key] = entry
	}
	return stored, err
}

// findValue looks address up as match.CIDR does: a bare address first, and then the narrowest network.
func findValue(stored map[string]Entry, address netip.Addr) string {
	entry, found := stored[address.String()]
	for bitCount := address.BitLen(); !found && bitCount >= 0; bitCount-- {
		entry, found = stored[netip.PrefixFrom(address, bitCount).Masked().String()]
	}
	return entry.Value
}

var rangeColumns = Options{Format: CSV, KeyColumn: "first", LastColumn: "last", ValueColumn: "country"}

var guardedRanges = Options{Format: CSV, Notation: notation.Rules{Guards: []system.Guard{{NetworkKeys: true}}}}

func TestNarrowerOfNestedRangesWins(t *testing.T) {
	const addressCount = 64
	getAddress := func(number int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(number)}) }
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var rows []string
		var expected [addressCount]string
		for first, last := 0, addressCount-1; first < last; {
			if random.IntN(2) == 0 {
				first += 1 + random.IntN(last-first)
			} else {
				last -= 1 + random.IntN(last-first)
			}
			value := fmt.Sprint("c", random.IntN(3))
			row := fmt.Sprintf("%s,%s,%s\n", getAddress(first), getAddress(last), value)
			if first == last && random.IntN(2) == 0 {
				row = fmt.Sprintf("%s/32,,%s\n", getAddress(first), value)
			}
			rows = append(rows, row)
			copy(expected[first:], slices.Repeat([]string{value}, last-first+1))
		}
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		const header = "first,last,country\n"
		files, oneKeyRows := map[string]string{}, ""
		for i, row := range rows {
			name := fmt.Sprintf("%d.csv", i%3)
			files[name] = cmp.Or(files[name], header) + row
			oneKeyRows += strings.Replace(strings.Replace(row, ",", "-", 1), "-,", ",", 1)
		}
		for layout, input := range map[string]struct {
			path, content string
			options       Options
		}{
			"one file":      {StandardInput, header + strings.Join(rows, ""), rangeColumns},
			"several files": {writeFiles(t, files), "", rangeColumns},
			"one key":       {StandardInput, "key,value\n" + oneKeyRows, guardedRanges},
		} {
			for _, isStreamed := range []bool{false, true} {
				stored, err := readStoredPath(input.path, input.content, input.options, isStreamed)
				testutil.RequireNoError(t, err)
				for number, value := range expected {
					if actual := findValue(stored, getAddress(number)); actual != value {
						t.Fatalf("rows %q, %s, streamed %t: address %d has %q, expected %q",
							rows, layout, isStreamed, number, actual, value)
					}
				}
			}
		}
	}
}

func TestInnerRangeOfOneKeyMustNotExpireFirst(t *testing.T) {
	const outer, inner = "192.0.0.0-192.0.2.255,a,2h\n", "192.0.2.0/24,b,1h\n"
	for _, rows := range []string{outer + inner, inner + outer} {
		for _, isStreamed := range []bool{false, true} {
			_, err := readStoredEntries("key,value,ttl\n"+rows, guardedRanges, isStreamed)
			if !strings.Contains(fmt.Sprint(err), "the range expires before") {
				t.Errorf("rows %q, streamed %t: error = %v, expected a refusal", rows, isStreamed, err)
			}
		}
	}
}

func TestRangesWithoutOneMeaningAreRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"192.0.2.1,192.0.2.200,a,\n192.0.2.128/25,,b,":           "line 3: the addresses overlap those of line 2",
		"192.0.0.0,192.0.2.255,a,2h\n192.0.2.0,192.0.2.255,b,1h": "line 3: the range expires before",
	} {
		_, err := readStoredEntries("first,last,country,ttl\n"+rows, rangeColumns, true)
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("rows %q: error = %v, expected %q", rows, err, expected)
		}
	}
}

func TestRepeatedKeyGetsItsLatestExpiry(t *testing.T) {
	for rows, expected := range map[string]time.Duration{
		"a,1,24h\na,1,1s": 24 * time.Hour, "a,1,1s\na,1,24h\na,1,1h": 24 * time.Hour, "a,1,\nb,1,\na,1,1s": 0,
		"b,1,1s\na,1,1h\na,1,1s": time.Hour,
	} {
		for _, isStreamed := range []bool{false, true} {
			stored, err := readStoredEntries("key,value,ttl\n"+rows, Options{Format: CSV}, isStreamed)
			if actual, found := stored["a"]; err != nil || !found || actual.TTL != expected {
				t.Errorf("rows %q, streamed %t: entry = %+v, error = %v, expected the ttl %v",
					rows, isStreamed, actual, err, expected)
			}
		}
	}
}

func TestACLPatternNeverLosesItsTrailingSpace(t *testing.T) {
	_, err := readStoredEntries("scrapy\r\n  bot \r\n", Options{Format: List, HAProxyMatch: "sub"}, false)
	if !strings.Contains(fmt.Sprint(err), `line 2: "  bot " ends in white space`) {
		t.Errorf("error = %v, expected a refusal of line 2", err)
	}
	_, err = readStoredEntries("192.0.2.1 \n", Options{Format: List, HAProxyMatch: "ip"}, false)
	testutil.RequireNoError(t, err)
}

func TestACLFileWithoutAMatchTypeNeverLosesATrailingSpace(t *testing.T) {
	_, err := readStoredPath(writeFiles(t, map[string]string{"agents.acl": "scrapy\nbot \n"}), "", Options{}, false)
	if !strings.Contains(fmt.Sprint(err), `line 2: "bot " ends in white space`) {
		t.Errorf("error = %v, expected a refusal of line 2", err)
	}
	files := map[string]string{"block.acl": "192.0.2.1 \n192.0.2.2 # scanner \n", "agents.txt": "bot \n"}
	_, err = readStoredPath(writeFiles(t, files), "", Options{}, false)
	testutil.RequireNoError(t, err)
}
