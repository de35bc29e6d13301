package resp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// executeInfo answers whether or not the node is ready.
func executeInfo(s *session, arguments [][]byte) error {
	status, stats := s.server.service.GetStatus(), s.server.Stats()
	staleness, loading := "unknown", 1
	if status.StalenessMs != nil {
		staleness = strconv.FormatInt(*status.StalenessMs, 10)
	}
	if status.Ready {
		loading = 0
	}
	var selected []string
	for _, section := range [...]struct{ name, fields string }{
		{"Server", fmt.Sprintf("redis_version:%s\nserver_name:epilog\nredis_mode:standalone\n", redisVersion)},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\n", stats.OpenConnections, maxConnections)},
		{"Persistence", fmt.Sprintf("loading:%d\n", loading)},
		{
			"Stats",
			fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\ntotal_error_replies:%d\n",
				stats.AcceptedConnections, stats.Commands, stats.Errors+stats.Overloads),
		},
		// Every node accepts writes, which is what clients conclude from this role.
		{"Replication", "role:master\n"},
		{"Epilog",
			fmt.Sprintf("epilog_name:%s\nepilog_role:%s\nepilog_ready:%d\nepilog_index:%d\n"+
				"epilog_known_commit_index:%d\nepilog_staleness_ms:%s\n",
				status.Name, status.Role, 1-loading, status.AppliedIndex, status.KnownCommitIndex, staleness)},
	} {
		if len(arguments) == 0 || slices.ContainsFunc(arguments, func(argument []byte) bool {
			return slices.Contains([]string{strings.ToUpper(section.name), "ALL", "DEFAULT", "EVERYTHING"},
				parseKeyword(argument))
		}) {
			selected = append(selected, "# "+section.name+"\n"+section.fields)
		}
	}
	s.reply.writeText(strings.ReplaceAll(strings.Join(selected, "\n"), "\n", "\r\n"))
	return nil
}
