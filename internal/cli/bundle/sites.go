package bundle

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxLabelSize keeps a node's description within a membership message.
const maxLabelSize = 63

// voterPortCount covers gossip and consensus.
const voterPortCount = 2

var (
	settingColumns = []string{"name", "address", "region", "failure_domain"}
	// A name is also a directory name, so it cannot hold a separator or start with a dot.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	// A host name has a letter, which tells it from a malformed IPv4 address.
	hostPattern = regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)
)

// ReadSites reads a CSV file with the columns name and address, and optionally
// region and failure_domain. Each further column is a label.
func ReadSites(path string) ([]system.Site, error) { return readNodes(path, true) }

// ReadVoters is ReadSites, but ignores further columns, because a voter has no labels.
func ReadVoters(path string) ([]system.Site, error) { return readNodes(path, false) }

func readNodes(path string, hasLabels bool) ([]system.Site, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sites, err := parseSites(file, hasLabels)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return sites, nil
}

func parseSites(input io.Reader, hasLabels bool) ([]system.Site, error) {
	const expectedHeader = `expected the header "name,address,region,failure_domain"`
	table, err := textfile.OpenTable(textfile.Decode(input), "name")
	if errors.Is(err, textfile.ErrNoHeader) {
		return nil, fmt.Errorf("%w; %s", err, expectedHeader)
	} else if err != nil {
		return nil, err
	}
	if table.FindColumn("address") < 0 {
		return nil, fmt.Errorf(`header %q has no column "address"; %s`, table.Columns(), expectedHeader)
	}
	var sites []system.Site
	claimed := claimSet{}
	err = table.ScanRows(func(row textfile.Row) error {
		getField := func(column string) string { return strings.TrimSpace(row.Field(table.FindColumn(column))) }
		site := system.Site{
			Name: getField("name"), Address: getField("address"), Region: getField("region"),
			FailureDomain: getField("failure_domain"),
		}
		for _, column := range table.Columns() {
			if hasLabels && column != "" && !slices.Contains(settingColumns, column) {
				site.UpdateLabels(map[string]string{column: getField(column)})
			}
		}
		if err := site.ValidateLabelsAndScope(); err != nil {
			return textfile.Errorf(row.Line, "%s; each column other than %s is a label", errcode.From(err).Message,
				strings.Join(settingColumns, ", "))
		} else if err := claimed.addSite(site, 1); err != nil {
			return &textfile.LineError{Line: row.Line, Err: err}
		}
		sites = append(sites, site)
		return nil
	})
	return sites, err
}

// validateSites checks each node, and that no two share a name, or a port that only one of them can have.
func validateSites(voters, replicas []system.Site) error {
	claimed := claimSet{}
	for _, voter := range voters {
		if err := claimed.addSite(voter, voterPortCount); err != nil {
			return err
		}
	}
	for _, replica := range replicas {
		if err := claimed.addSite(replica, 1); err != nil {
			return err
		}
	}
	return nil
}

// claimSet maps each name and each host:port in use to its node, and each region
// to its spelling. Names are in lower case, because some file systems ignore case.
type claimSet map[string]string

// addSite validates site, and claims its name and portCount consecutive ports.
func (c claimSet) addSite(site system.Site, portCount int) error {
	if !namePattern.MatchString(site.Name) {
		return fmt.Errorf("name %q is invalid: expected 1 to 63 ASCII letters, digits, '.', '_' or '-', starting "+
			"with a letter or digit", site.Name)
	}
	if _, found := c[strings.ToLower(site.Name)]; found {
		return fmt.Errorf("name %q is used twice", site.Name)
	}
	c[strings.ToLower(site.Name)] = site.Name
	for _, label := range []string{site.Region, site.FailureDomain} {
		if len(label) > maxLabelSize || strings.ContainsFunc(label, func(r rune) bool { return !unicode.IsPrint(r) }) {
			return fmt.Errorf("label %q of %s exceeds %d bytes or contains an invisible character", label, site.Name,
				maxLabelSize)
		}
	}
	regionKey := "region " + strings.ToLower(site.Region)
	if spelling, found := c[regionKey]; found && spelling != site.Region {
		return fmt.Errorf("region %q of %s differs from region %q only in case", site.Region, site.Name, spelling)
	}
	c[regionKey] = site.Region
	if err := site.ValidateLabelsAndScope(); err != nil || site.IsFollower {
		return err
	}
	host, port, ok := parseAddress(site.Address)
	if !ok || port+portCount > 1<<16 {
		return fmt.Errorf("address %q of %s is invalid: expected the host:port at which peers reach it", site.Address,
			site.Name)
	}
	// Sites behind separate NATs may have the same private address, and those behind one NAT the same public
	// one. Nodes identify each other by certificate, so that is harmless. But every node must reach a
	// voter at its address, and sites on loopback share one host.
	isExclusive := portCount == voterPortCount || apitypes.IsLoopbackHost(site.Address)
	for offset := range portCount {
		address := net.JoinHostPort(host, strconv.Itoa(port+offset))
		if owner, found := c[address]; found {
			return fmt.Errorf("%s and %s both use address %s (a voter also uses the port after its own)", owner,
				site.Name, address)
		}
		if isExclusive {
			c[address] = site.Name
		}
	}
	return nil
}

func parseAddress(address string) (canonicalHost string, port int, ok bool) {
	host, number, err := peer.SplitAddress(address)
	if err != nil || number == 0 {
		return "", 0, false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.String(), int(number), !ip.IsUnspecified() && ip.Zone() == ""
	}
	return strings.ToLower(host), int(number), hostPattern.MatchString(host)
}
