package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/model/peer"
)

func isFollowerSite(site *client.SiteStatus) bool { return site.Role == string(peer.Follower) }

// groupBySite returns the entries of each site, in the order of their first.
func groupBySite(entries []client.SiteStatus) (groups [][]client.SiteStatus) {
	indexes := map[string]int{}
	for _, entry := range entries {
		name := cmp.Or(entry.Site, entry.Name)
		if _, isKnown := indexes[name]; !isKnown {
			indexes[name], groups = len(groups), append(groups, nil)
		}
		groups[indexes[name]] = append(groups[indexes[name]], entry)
	}
	return groups
}

// countServers counts the nodes and the followers of entries.
func countServers(entries []client.SiteStatus) (currentCount, totalCount int) {
	for i := range entries {
		entry := &entries[i]
		currentCount, totalCount = currentCount+entry.CurrentFollowerCount, totalCount+entry.FollowerCount
		if isFollowerSite(entry) {
			continue
		} else if totalCount++; isCurrent(entry) {
			currentCount++
		}
	}
	return currentCount, totalCount
}

// printSiteSummaries prints one row for each site. Without followers or a second replica, that is printSites.
func printSiteSummaries(streams *console, entries []client.SiteStatus) error {
	groups := groupBySite(entries)
	hasFollowers := slices.ContainsFunc(entries, func(entry client.SiteStatus) bool {
		return entry.FollowerCount+len(entry.Followers) > 0 || entry.FollowerProblem != ""
	})
	if !hasFollowers && len(groups) == len(entries) {
		return printSites(streams, entries)
	}
	const header = "NAME ROLE REGION STATE SERVERS INDEX STALENESS REPORT DETAIL"
	return printTable(streams, outputFlags{}, groups, header, func(group []client.SiteStatus) []any {
		currentCount, totalCount := countServers(group)
		// The row shows the first replica that answers, and the worst state among all servers.
		answerIndex := slices.IndexFunc(group, func(entry client.SiteStatus) bool { return entry.HasAnswered() })
		shown := group[max(0, answerIndex)]
		shown.Name = cmp.Or(shown.Site, shown.Name)
		var details []string
		for i := range group {
			entry := &group[i]
			if detail := describeDetails(entry); detail != "" && len(group) > 1 {
				details = append(details, entry.Name+": "+detail)
			} else if detail != "" {
				details = append(details, detail)
			}
			details = append(details, describeFollowerProblems(entry)...)
			if isCurrent(&shown) && (!isCurrent(entry) || entry.FollowerProblem != "") {
				shown.State = client.SiteBehind
			}
		}
		row := slices.Insert(buildSiteRow(&shown), 4, any(fmt.Sprintf("%d/%d", currentCount, totalCount)))
		row[len(row)-1] = strings.Join(details, "; ")
		return row
	})
}

// describeFollowerProblems names the followers of entry that need attention.
func describeFollowerProblems(entry *client.SiteStatus) (problems []string) {
	if entry.FollowerProblem != "" && entry.FollowerProblem != entry.Reason {
		problems = append(problems, entry.FollowerProblem)
	}
	var alarmed, expired []string
	for i := range entry.Followers {
		if follower := &entry.Followers[i]; follower.State == client.SiteExpired {
			expired = append(expired, follower.Name)
		} else if isCurrent(follower) && !follower.IsHealthy() {
			alarmed = append(alarmed, follower.Name)
		}
	}
	if len(alarmed) > 0 {
		problems = append(problems, "alarms at "+plural.JoinNames(alarmed))
	}
	if len(expired) > 0 {
		problems = append(problems, "expired: "+plural.JoinNames(expired))
	}
	return problems
}

// areFollowersHealthy ignores those that have expired, as every check does.
func areFollowersHealthy(entry *client.SiteStatus) bool {
	return entry.FollowerProblem == "" && !slices.ContainsFunc(entry.Followers, func(follower client.SiteStatus) bool {
		return follower.State != client.SiteExpired && !follower.IsHealthy()
	})
}

// addCurrentFollowers completes the followers of entries. A status lists all of them only for sites that it names.
func addCurrentFollowers(ctx context.Context, connection *client.Client, entries []client.SiteStatus) error {
	const maxNamedSiteCount = 100
	indexes := map[string]int{}
	for i := range entries {
		if entries[i].CurrentFollowerCount > 0 {
			indexes[entries[i].Name] = i
		}
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(indexes)), maxNamedSiteCount) {
		fleet, err := connection.GetFleetStatus(ctx, client.WithSites(client.SiteSelector{Sites: names}))
		if err != nil {
			return err
		}
		for _, entry := range fleet.Sites {
			if index, found := indexes[entry.Name]; found {
				entries[index] = entry
			}
		}
	}
	return nil
}

// listServers returns each of entries, followed by the followers that it lists, as SITE/NAME.
func listServers(entries []client.SiteStatus) (servers []client.SiteStatus) {
	for _, entry := range entries {
		if entry.Reason == "" && len(entry.Followers) == 0 {
			entry.Reason = entry.FollowerProblem
		}
		if !isFollowerSite(&entry) || len(entry.Followers) == 0 || entry.FollowerCount == 0 {
			servers = append(servers, entry)
		}
		for _, follower := range entry.Followers {
			follower.Name, follower.Region = cmp.Or(entry.Site, entry.Name)+"/"+follower.Name, entry.Region
			servers = append(servers, follower)
		}
	}
	return servers
}

// describeTimeLeft returns "" unless follower is unreachable.
func describeTimeLeft(follower *client.SiteStatus) string {
	if follower.ExpiresInMs <= 0 {
		return ""
	}
	return fmt.Sprint("expires in ", (time.Duration(follower.ExpiresInMs) * time.Millisecond).Round(time.Second))
}

// describeFollowerCoverage returns " and 40 followers", " and 39 of 40 followers" or "".
func describeFollowerCoverage(passedCount, followerCount int) string {
	if followerCount == 0 {
		return ""
	} else if passedCount == followerCount {
		return " and " + plural.FormatCount(followerCount, "follower")
	}
	return fmt.Sprintf(" and %d of %s", passedCount, plural.FormatCount(followerCount, "follower"))
}
