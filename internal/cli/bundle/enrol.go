package bundle

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// maxIssueDelay is the longest that AddVoter waits for a revocation time to pass.
const maxIssueDelay = time.Minute

// Enrolment is the result of AddSites.
type Enrolment struct {
	Added     int `json:"added"`
	Updated   int `json:"updated"`
	Unchanged int `json:"unchanged"`
	// Retired names the sites that were skipped because they are retired.
	Retired []string `json:"skipped_retired"`
}

// AddSites puts sites on the roster of a running cluster and writes their
// bundles. Repeating it completes an interrupted run and changes nothing else.
func (d *Deployment) AddSites(
	ctx context.Context, connection *client.Client, sites []system.Site, options ...client.Option,
) (Enrolment, error) {
	var result Enrolment
	voters, roster, err := d.fetchNodes(ctx, connection)
	if err != nil {
		return result, err
	}
	var accepted, requested []system.Site
	isSiteChanged := map[string]bool{}
	for _, site := range sites {
		givenLabels := site.Labels
		// A label that is not given stays as it is, in the bundle and on the roster.
		configured := d.readSite(site.Name)
		bundled := inheritLabels(site, configured)
		index := slices.IndexFunc(roster, func(existing system.Site) bool { return existing.Name == site.Name })
		if index >= 0 {
			site, bundled = inheritLabels(site, roster[index]), inheritLabels(bundled, roster[index])
		}
		switch {
		case index < 0:
			result.Added++
			roster, isSiteChanged[site.GetSiteName()] = append(roster, site), true
		case roster[index].Retired:
			result.Retired = append(result.Retired, site.Name)
			continue
		case !hasSameSettings(site, roster[index]) || !maps.Equal(site.Labels, roster[index].Labels):
			result.Updated++
			roster[index], isSiteChanged[site.GetSiteName()] = site, true
		case configured.Address != "" && !hasSameSettings(bundled, configured):
			result.Updated++
		default:
			result.Unchanged++
		}
		// The other labels belong to its site, so it must not bring them along if it joins another.
		siteName := site.GetSiteName()
		site.Labels = givenLabels
		site.UpdateLabels(map[string]string{system.SiteLabel: siteName})
		accepted, requested = append(accepted, bundled), append(requested, site)
	}
	// The unchanged rows of a changed site are sent too, so that the server refuses two values of one label.
	changed := slices.DeleteFunc(requested, func(site system.Site) bool { return !isSiteChanged[site.GetSiteName()] })
	roster = removeRetired(roster)
	if err := validateSites(voters, roster); err != nil {
		return result, errcode.New(errcode.InvalidRequest, "%v", err)
	}
	if len(changed) > 0 {
		if _, err := connection.AddSites(ctx, changed, options...); err != nil {
			return result, err
		}
	}
	return result, d.writeReplicas(accepted, voters, roster)
}

// readSite returns the address and the labels in the bundle called name.
func (d *Deployment) readSite(name string) system.Site {
	config := d.readConfig(name)
	return system.Site{Address: config.Address, Region: config.Region, FailureDomain: config.FailureDomain}
}

func hasSameSettings(a, b system.Site) bool {
	return a.Address == b.Address && a.Region == b.Region && a.FailureDomain == b.FailureDomain
}

// inheritLabels returns site with each label that it omits taken from existing.
func inheritLabels(site, existing system.Site) system.Site {
	site.Region = cmp.Or(site.Region, existing.Region)
	site.FailureDomain = cmp.Or(site.FailureDomain, existing.FailureDomain)
	labels := site.Labels
	site.Labels = existing.Labels
	site.UpdateLabels(labels)
	return site
}

// AddVoter writes the bundle of voter and adds it to a running cluster, in place
// of the voter called replacedName unless that is empty.
func (d *Deployment) AddVoter(
	ctx context.Context, connection *client.Client, voter system.Site, replacedName string, options ...client.Option,
) ([]client.Member, error) {
	voters, roster, err := d.fetchNodes(ctx, connection)
	if err != nil {
		return nil, err
	}
	memberIndex := slices.IndexFunc(voters, func(other system.Site) bool { return other.Name == voter.Name })
	isMember := memberIndex >= 0
	if isMember {
		voter = inheritLabels(voter, voters[memberIndex])
	}
	// A voter with the same name and address is the result of an earlier attempt.
	others := slices.DeleteFunc(voters, func(other system.Site) bool {
		return other.Name == replacedName || other.Name == voter.Name && other.Address == voter.Address
	})
	if err := validateSites(append(slices.Clone(others), voter), removeRetired(roster)); err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "%v", err)
	}
	revokedBefore, err := waitForRevocationTime(ctx, connection, voter.Name)
	if err != nil {
		return nil, err
	}
	// An existing bundle may hold the key of an earlier voter of that name, even one renewed since its removal.
	reusesName := voter.Name == replacedName ||
		!isMember && (!revokedBefore.IsZero() || pathExists(BuildPath(d.directory, voter.Name)))
	if err := d.writeJoiningVoter(voter, others); err != nil {
		return nil, err
	}
	// The leader revokes a name that leaves, but cannot tell two certificates of one name apart.
	if reusesName {
		if err := d.issueCredentials(buildJoiningSubject(voter.Name)); err != nil {
			return nil, err
		}
		if revokedBefore, err = d.ReadIssueTime(voter.Name); err != nil {
			return nil, err
		}
	}
	// This comes first, so that no interruption leaves a member that an earlier key can act as.
	if reusesName && voter.Name != replacedName {
		if _, err := connection.RevokeCertificates(ctx, voter.Name, revokedBefore, options...); err != nil {
			return nil, err
		}
	}
	var members []client.Member
	switch member := (client.Member{Name: voter.Name, Address: voter.Address, Region: voter.Region}); replacedName {
	case "":
		members, err = connection.AddMember(ctx, member, options...)
	case voter.Name:
		members, err = connection.ReplaceMemberAndRevoke(ctx, member, revokedBefore, options...)
	default:
		members, err = connection.ReplaceMember(ctx, replacedName, member, options...)
	}
	if err != nil {
		return members, err
	}
	// This comes last, so that a refused change leaves the voter without a certificate that peers accept.
	fetchIndex := func() uint64 { return fetchCommittedIndex(ctx, connection) }
	if err := d.certifyAdmission(voter.Name, revokedBefore, fetchIndex); err != nil {
		return nil, fmt.Errorf("%s is a member, but its bundle is incomplete; repeat the command: %w", voter.Name, err)
	}
	return members, nil
}

// fetchCommittedIndex returns the index of the cluster, or that of an earlier response if the read fails, as it
// does at a voter that was just replaced. A lower ReadmissionIndex only makes fewer states accept a certificate.
func fetchCommittedIndex(ctx context.Context, connection *client.Client) uint64 {
	const readTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, _ = connection.ListRevocations(ctx, client.WithLinearizable())
	return connection.HighestIndex()
}

// waitForRevocationTime returns once the cluster would accept a certificate for name that this host issues. Its
// result is zero unless name has a revocation. A removal is dated by the leader's clock, which may be ahead.
func waitForRevocationTime(
	ctx context.Context, connection *client.Client, name string,
) (revokedBefore time.Time, err error) {
	revocations, err := connection.ListRevocations(ctx, client.WithLinearizable())
	if err != nil {
		return time.Time{}, err
	}
	for _, revocation := range revocations {
		if revocation.Name == name {
			revokedBefore = revocation.IssuedBefore
		} else if revocation.Name != system.AllNodes {
			continue
		}
		if delay := time.Until(revocation.IssuedBefore); delay > maxIssueDelay {
			return time.Time{}, errcode.New(errcode.InvalidRequest,
				"the cluster refuses certificates of %s from before %s, "+
					"and this host's clock reads %s; correct the clock, wait until then, or choose another name",
				name, revocation.IssuedBefore.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
		} else if !syncutil.Sleep(ctx, delay) {
			return time.Time{}, ctx.Err()
		}
	}
	return revokedBefore, nil
}

// ExplainOutdatedCredentials returns "" if site currently reports the credentials of
// its bundle in directory, and otherwise the cause.
func ExplainOutdatedCredentials(site *client.SiteStatus, directory string) string {
	switch expected, err := auth.LoadCredentials(BuildPath(directory, site.Name)); {
	case err != nil:
		return err.Error()
	case !site.HasAnswered():
		return site.Reason
	case site.Report.CredentialsFingerprint != expected.Fingerprint():
		return "its loaded certificates differ from those in its bundle"
	default:
		return ""
	}
}

// ExplainOutdatedAuthorities returns "" if each follower of site that has a cluster-ca has loaded the authorities of
// the deployment in directory, and otherwise the cause. A follower that does not answer is judged by its last report.
func ExplainOutdatedAuthorities(site *client.SiteStatus, directory string) string {
	if len(site.Followers) == 0 {
		return site.FollowerProblem
	}
	content, err := os.ReadFile(filepath.Join(directory, auth.AuthorityFile))
	if err != nil {
		return err.Error()
	}
	expected, err := auth.ParseAuthorities(content)
	if err != nil {
		return err.Error()
	}
	var outdated []string
	accepted, advice := []string{apitypes.NoCredentials, expected.GetFingerprint()}, ""
	for _, follower := range site.Followers {
		report := follower.Report
		if follower.State == client.SiteExpired ||
			report != nil && slices.Contains(accepted, report.CredentialsFingerprint) {
			continue
		}
		if outdated = append(outdated, follower.Name); report != nil && report.CredentialsFingerprint == "" {
			advice = "; a follower reports it only while it runs this release"
		}
	}
	if len(outdated) == 0 {
		return ""
	}
	return fmt.Sprintf("the cluster-ca of %s is not confirmed to equal %s%s", plural.JoinNames(outdated),
		auth.AuthorityFile, advice)
}

// fetchNodes returns the cluster's voters and roster, after checking that the
// cluster is that of d.
func (d *Deployment) fetchNodes(
	ctx context.Context, connection *client.Client,
) (voters, roster []system.Site, err error) {
	members, err := connection.ListMembers(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, member := range members {
		voters = append(voters, system.Site{Name: member.Name, Address: member.Address, Region: member.Region})
	}
	if roster, err = connection.ListSites(ctx, client.WithLinearizable()); err != nil {
		return nil, nil, err
	}
	if actual, expected := connection.ClusterID(), d.authority.GetClusterID(); actual != expected {
		return nil, nil, fmt.Errorf("%s belongs to cluster %s, but the endpoints to cluster %s; check --dir and "+
			"--endpoints", d.directory, expected, actual)
	}
	return voters, roster, nil
}

func removeRetired(sites []system.Site) []system.Site {
	return slices.DeleteFunc(sites, func(site system.Site) bool { return site.Retired })
}
