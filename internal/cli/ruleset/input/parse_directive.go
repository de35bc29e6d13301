package input

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// sinkAddress matches the addresses by which a DNS server blocks a name.
const sinkAddress = `(?:0\.0\.0\.0|127\.0\.0\.1|::[01]?)`

// directive is the syntax by which a program blocks addresses or hosts. The first
// group of pattern holds them, separated by spaces.
type directive struct {
	pattern                    *regexp.Regexp
	areHosts, coversSubdomains bool
}

var (
	directives = []directive{
		// nginx, Apache, TCP wrappers, iptables and RouterOS.
		{pattern: regexp.MustCompile(`^deny ([^ ;]*[.:][^ ;]*) ?;$`)},
		{pattern: regexp.MustCompile(`^(?i:deny from|require not ip)((?: \S*[.:]\S*)+)$`)},
		{pattern: regexp.MustCompile(`^ALL: ?([^ ,]*[.:][^ ,]*)$`)},
		{pattern: regexp.MustCompile(`^(?:ip6?tables )?-[AI] \S+ -s (\S+) -j (?:DROP|REJECT)$`)},
		{pattern: regexp.MustCompile(`^add(?: (?:list|comment)=(?:"[^"]*"|\S+))* address=(\S+)` +
			`(?: (?:list|comment)=(?:"[^"]*"|\S+))*$`)},
		// PeerGuardian, and eMule, whose levels below 100 block.
		{pattern: regexp.MustCompile(`^.*:(\d+\.\d+\.\d+\.\d+-\d+\.\d+\.\d+\.\d+)$`)},
		{pattern: regexp.MustCompile(`^([\d.]+) ?(-) ?([\d.]+) ?, ?0?\d?\d ?,.*$`)},
		// Unbound and BIND.
		{pattern: regexp.MustCompile(`^local-data: ?["'](\S+) (?:\d+ )?(?:IN )?(?:A|AAAA) ` + sinkAddress + `["']$`),
			areHosts: true},
		{pattern: regexp.MustCompile(`^local-zone: ?"?([^" ]+)"? ` +
			`(?:always_(?:nxdomain|null|refuse|deny|nodata)|refuse|deny|inform_deny|static|redirect)$`),
			areHosts: true, coversSubdomains: true},
		{pattern: regexp.MustCompile(
			`^zone "([^"]+)" (?:IN )?\{ ?type (?:master|primary);.* file .*(?:null|block|sink).*$`),
			areHosts: true, coversSubdomains: true},
	}
	dnsmasqPattern = regexp.MustCompile(`^(?:address=/(\S+)/(?:#|` + sinkAddress + `)?|(?:server|local)=/(\S+)/)$`)
	ipsetPattern   = regexp.MustCompile(`^(?:ipset )?(?:add|-A) ([^ =]+) (\S*[.:][^ ,]*)` +
		`(?: timeout (\d{1,9}))?(?: (?:packets|bytes) \d+)*(?: comment ".*")?(?: -exist)?$`)
	ipsetCreatePattern = regexp.MustCompile(`^(?:ipset )?create (\S+) \w+:(?:ip|net)\b(?:.* timeout (\d{1,9}))?`)
	// preamblePattern matches the lines around directives that name no address.
	preamblePattern = regexp.MustCompile(
		`^(?:server:|allow all;|(?:ipset )?flush \S+|/ip(?:v6)? firewall address-list|` +
			`Start End Netblock .*|(?i:order (?:allow|deny), ?(?:allow|deny)|allow from all|require all granted|</?RequireAll>))$`)
	// otherActionPattern matches the directives of the same programs that do
	// something else than block what they name.
	otherActionPattern = regexp.MustCompile(
		`^(?:(?i:allow|deny|require) |local-(?:zone|data):|(?:address|server|local)=/|(?:ipset )?(?:add|del) |-[AI] )`)
)

// directiveParser reads the lines of blocklists in the syntax of other programs.
type directiveParser struct {
	// setTimeouts holds the default timeout of each ipset.
	setTimeouts map[string]time.Duration
}

// parseLine reads text, whose words are separated by one space.
func (d *directiveParser) parseLine(text string) (parsed listLine, isKnown bool, err error) {
	if match := dnsmasqPattern.FindStringSubmatch(text); match != nil {
		return listLine{names: strings.Split(match[1]+match[2], "/"), areHosts: true, coversSubdomains: true}, true, nil
	}
	if match := ipsetPattern.FindStringSubmatch(text); match != nil {
		parsed = listLine{names: match[2:3], ttl: d.setTimeouts[match[1]]}
		if match[3] != "" {
			parsed.ttl = parseSeconds(match[3])
		}
		return parsed, true, nil
	}
	if match := ipsetCreatePattern.FindStringSubmatch(text); match != nil {
		d.setTimeouts[match[1]] = parseSeconds(match[2])
		return parsed, true, nil
	}
	for _, syntax := range directives {
		if match := syntax.pattern.FindStringSubmatch(text); match != nil {
			names := strings.Fields(strings.Join(match[1:], ""))
			return listLine{
				names: names, areHosts: syntax.areHosts, coversSubdomains: syntax.coversSubdomains,
			}, true, nil
		}
	}
	if preamblePattern.MatchString(text) {
		return parsed, true, nil
	}
	if otherActionPattern.MatchString(text) {
		return parsed, true, fmt.Errorf("%.200q does something other than block an address or host, "+
			"which a key of this list would do; move it to a list of its own", text)
	}
	return parsed, false, nil
}

// parseSeconds returns 0 for empty text.
func parseSeconds(digits string) time.Duration {
	seconds, _ := strconv.Atoi(digits)
	return time.Duration(seconds) * time.Second
}
