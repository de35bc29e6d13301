package http

import (
	"strings"
	"sync"

	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
)

func buildRoutes() []route {
	const read = "min_index timeout max_staleness consistency "
	const readKeys = read + "site "
	const selector = "site region only role min_percent "
	var routes []route
	add := func(endpoint string, access Access, parameters string, serve func(*exchange) error) {
		method, pattern, _ := strings.Cut(endpoint, " ")
		routes = append(routes, route{
			method: method, pattern: pattern, access: access, parameters: strings.Fields(parameters), serve: serve,
		})
	}
	addChange := func(endpoint string, serve func(*exchange) error) {
		add(endpoint, AccessAdmin, "message", passMessage(serve))
	}
	addPolicyChange := func(endpoint, parameters string, serve func(*exchange) error) {
		add(endpoint, AccessOwner, parameters+" message", passMessage(serve))
	}
	add("GET /v1/kv/*", AccessReader, readKeys+"index", serveGet)
	add("GET /v1/explain/*", AccessReader, readKeys+"index", serveExplain)
	add("PUT /v1/kv/*", AccessWriter, "timeout message ttl", servePut)
	add("DELETE /v1/kv/*", AccessWriter, "timeout message", serveDelete)
	add("POST /v1/txn", AccessWriter, "timeout", serveTxn)
	add("POST /v1/read", AccessReader, readKeys+"index", serveRead)
	add("GET /v1/scan", AccessReader, readKeys+"index prefix limit cursor versions", serveScan)
	add("GET /v1/match/prefix", AccessReader, readKeys+"index prefix subject", serveMatchPrefix)
	add("GET /v1/match/cidr", AccessReader, readKeys+"index prefix address", serveMatchCIDR)
	add("GET /v1/authorize*", AccessReader, readKeys+"deny allow address header", serveAuthorize)
	routes[len(routes)-1].isSubrequest = true
	add("GET /v1/watch", AccessReader, readKeys+"prefix from_index progress_only", serveWatch)
	add("GET /v1/ruleset", AccessReader, read+"prefix removed_since removed_start", serveRuleSet)
	add("POST /v1/ruleset/check", AccessReader, read, serveRuleSetCheck)
	add("GET /v1/ruleset/rollback", AccessReader, read+"prefix to prune changes", serveRollbackPreview)
	add("GET /v1/rollouts", AccessReader, read+"prefix served_since ended_within", serveListRollouts)
	add("POST /v1/rollouts/promote", AccessWriter, "timeout", serveRolloutChange(txn.PromoteRollout))
	add("POST /v1/rollouts/finish", AccessWriter, "timeout", serveRolloutChange(txn.FinishRollout))
	add("POST /v1/rollouts/abort", AccessWriter, "timeout", serveRolloutChange(txn.AbortRollout))
	add("GET /v1/overrides", AccessReader, read+"prefix limit", serveListOverrides)
	add("GET /v1/audit", AccessAdmin, read+"since prefix author", serveAudit)
	add("GET /v1/history", AccessReader, read+"index prefix limit key_limit count_deleted", serveHistory)
	add("GET /v1/keys", AccessReader, readKeys+"index prefix limit after before", serveKeys)
	add("GET /v1/caller", AccessReader, "", serveCaller)
	add("GET /v1/backup", AccessBackup, read, serveBackup)
	add("GET /v1/archive/log", AccessBackup, "history sequence skip", serveArchiver(false))
	add("GET /v1/archive/checkpoint", AccessBackup, "history sequence", serveArchiver(true))
	add("POST "+service.FollowPathPrefix+"*", AccessFollower, service.FollowTimeoutParameter, serveFollower)

	getDescription := sync.OnceValues(func() ([]byte, error) { return describeRoutes(buildRoutes()) })
	add("GET /openapi.json", AccessPublic, "", func(x *exchange) error { return x.sendDescription(getDescription()) })
	add("GET /healthz", AccessPublic, "", serveHealth)
	add("GET /readyz", AccessPublic, "max_lag", serveReadiness)
	add("GET /v1/status", AccessStatus, "", serveStatus)
	add("GET /v1/fleet/status", AccessRoster, "site region only role reuse", serveFleetStatus)
	add("GET /v1/fleet/wait", AccessRoster, selector+"index timeout names_only render_prefix", serveFleetWait)
	add("POST /v1/fleet/verify", AccessAdmin, selector+"timeout full", serveFleetVerify)
	add("PUT /v1/renderers", AccessReader, "", passBody(serveRendererReport))
	add("DELETE /v1/renderers", AccessReader, "output", serveRemoveRenderer)

	add("GET /v1/deadline", AccessWriter, "timeout", serveDeadline)
	add("GET /v1/sites", AccessRoster, read, serveList((*service.Read).ListSites))
	addChange("POST /v1/sites", passBody(serveAddSites))
	addChange("DELETE /v1/sites/*", serveDeleteByName((*service.Service).RetireSite))
	addChange("POST /v1/sites/*/maintenance", passBody(serveSetMaintenance))
	addChange("POST /v1/sites/*/labels", passBody(serveLabelSite))
	addChange("POST /v1/sites/*/revoke", passBody(serveRevokeCertificates))
	add("GET /v1/revocations", AccessRoster, read, serveList((*service.Read).ListRevocations))
	add("GET /v1/tokens", AccessAdmin, read, serveList((*service.Read).ListTokens))
	addChange("POST /v1/tokens", passBody(serveCreateToken))
	addChange("POST /v1/tokens/*/rotate", passBody(serveRotateToken))
	addChange("DELETE /v1/tokens/*/previous", serveDeleteByName((*service.Service).RevokePreviousSecrets))
	addChange("DELETE /v1/tokens/*", serveDeleteByName((*service.Service).RevokeToken))
	add("GET /v1/guards", AccessReader, read, serveListGuards)
	addPolicyChange("POST /v1/guards", "unchanged_since",
		passUnchangedSince(serveSetPolicy, (*service.Service).SetGuard))
	addPolicyChange("DELETE /v1/guards", "prefix unchanged_since",
		passUnchangedSince(serveDeleteByPrefix, (*service.Service).DeleteGuard))
	add("GET /v1/freezes", AccessReader, read, serveList((*service.Read).ListFreezes))
	addPolicyChange("POST /v1/freezes", "", serveSetPolicy((*service.Service).SetFreeze))
	addPolicyChange("DELETE /v1/freezes", "prefix", serveDeleteByPrefix((*service.Service).DeleteFreeze))
	add("GET /v1/versioned", AccessReader, read, serveList((*service.Read).ListVersioned))
	addPolicyChange("POST /v1/versioned", "", serveSetPolicy((*service.Service).MarkVersioned))
	addPolicyChange("DELETE /v1/versioned", "prefix", serveDeleteByPrefix((*service.Service).UnmarkVersioned))
	add("GET /v1/limits", AccessRoster, read, serveLimits)
	addChange("POST /v1/limits", passBody(serveSetLimits))
	add("GET /v1/members", AccessRoster, "", serveListMembers)
	addChange("POST /v1/members", passBody(serveChangeMembers))
	return routes
}
