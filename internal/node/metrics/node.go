package metrics

import (
	"slices"

	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/replication/catchup"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/replication/prefetch"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

func writeNode(w sampleWriter, localNode *node.Node) {
	status, stats := localNode.Service().GetStatus(), localNode.Stats()
	writeLocalState(w, localNode.Service(), &status, &stats.Store, localNode.GetSourceStats())
	w.addGauge("certificate_expiry_timestamp_seconds", "When the node's peer certificate or its authority expires.",
		float64(stats.CertificateExpiry.Unix()))
	// Gossip forgets a divergence at a restart.
	stats.Gossip.IsDiverged = stats.Gossip.IsDiverged || status.NotReadyReason == apitypes.ReasonDiverged
	writeGossip(w, &stats.Gossip)
	writeCatchup(w, &stats.Catchup, status.Catchup)
	writePrefetch(w, &stats.Prefetch)
	writeMembership(w, &stats.Membership)
	writeTransport(w, &stats.Transport, "peer")
	w.addFlag("below_guaranteed_rate", "1 while the replica cannot carry the guaranteed rate; it is also an alarm.",
		slices.Contains(status.Alarms, apitypes.AlarmBelowGuaranteedRate))
	if peer.Role(status.Role) == peer.Voter {
		rate := localNode.Service().GetGuaranteedRate()
		w.addGauge("guaranteed_changes_per_second", "Changes that the leader always accepts.",
			float64(rate.ChangesPerSecond))
		w.addGauge("guaranteed_bytes_per_second", "Bytes of those changes, before compression.",
			float64(rate.BytesPerSecond))
		w.addFlag("consensus_voting", "0 while the voter is recovering, is a learner or cannot acknowledge.",
			status.IsVoting)
		writeConsensus(w, &stats.Consensus, &stats.ConsensusStatus)
		writeTransport(w, &stats.ConsensusTransport, "consensus")
		writeOverlays(w, localNode.Service().GetOverlayStats())
		for _, name := range localNode.Service().ListSitesInMaintenance() {
			w.addGauge("site_maintenance", "1 for each site that is expected to be down.", 1, "name", name)
		}
	}
}

func writeFollower(w sampleWriter, localNode *node.Follower) {
	status, stats := localNode.Service().GetStatus(), localNode.Stats()
	writeLocalState(w, localNode.Service(), &status, &stats.Store, localNode.GetSourceStats())
	w.addFlag("upstream_connected", "1 while the follower has a stream.", stats.Upstream.Upstream != "")
	w.addCounter("upstream_sessions_total", "Times that the follower has opened a stream or moved it.",
		stats.Upstream.SessionCount)
	w.addCounter("upstream_received_bytes_total", "Bytes of the follower's streams.", stats.Upstream.ReceivedBytes)
	w.addFlag("upstream_snapshot_active", "1 while the follower loads a snapshot.", status.Catchup != nil)
}

// writeLocalState writes the metrics of every kind of node.
func writeLocalState(
	w sampleWriter, nodeService *service.Service, status *apitypes.Status, stored *store.Stats,
	source follower.SourceStats,
) {
	writeStatus(w, status)
	if expiry, found := nodeService.FindNextTokenExpiry(); found {
		w.addGauge("token_expiry_timestamp_seconds", "When the next token expires; absent if none will.",
			float64(expiry.Unix()))
	}
	if stateTime, found := nodeService.FindLastBackupTime(); found {
		w.addGauge("backup_timestamp_seconds", "Time of the state in the last backup that this process sent.",
			float64(stateTime.Unix()))
	}
	writeService(w, nodeService.Stats())
	writeStore(w, stored)
	w.addGauge("follower_streams", "Followers that take the log from this node.", float64(source.StreamCount))
	registeredCount, silentCount := nodeService.CountFollowers()
	w.addGauge("followers_registered", "Followers that report to this node, directly or through others.",
		float64(registeredCount))
	w.addGauge("followers_silent", "Those of them from which it has no report of the last 10 s.", float64(silentCount))
	w.addCounter("follower_sent_bytes_total", "Bytes of log and snapshots sent to followers.", source.SentBytes)
}

func writeStatus(w sampleWriter, status *apitypes.Status) {
	staleness := math.Inf(1)
	if status.StalenessMs != nil {
		staleness = float64(*status.StalenessMs) / 1000
	}
	w.addGauge("node_info", "The node's identity, as labels.", 1, "name", status.Name, "role", status.Role, "region",
		status.Region, "version", status.Version)
	w.addFlag("ready", "1 if the node answers reads.", status.Ready)
	w.addGauge("staleness_seconds", "Upper bound on the age of the applied state; +Inf if unknown.", staleness)
	if status.StalenessEstimateMs != nil {
		staleness = float64(*status.StalenessEstimateMs) / 1000
	}
	w.addGauge("staleness_estimate_seconds", "That bound, or after a start a lower estimate from the wall clock.",
		staleness)
	w.addGauge("history", "Number of the applied history, which a restore or a vouch changes.", float64(status.History))
	w.addGauge("applied_index", "Index of the applied state.", float64(status.AppliedIndex))
	w.addGauge("known_commit_index", "Highest committed index that the node has heard of.",
		float64(status.KnownCommitIndex))
	if admission := status.Admission; admission != nil {
		w.addGauge("admission_limit_ratio", "Writes that the leader admits, in multiples of the rated load.",
			admission.WriteLimit)
		w.addGauge("admission_queue_delay_seconds", "Lag of the slowest site that keeps up, beyond its usual one.",
			float64(admission.QueueDelayMs)/1000)
	}
	w.addGauge("alarms", "Conditions that need an operator; epilog status names them.", float64(len(status.Alarms)))
	w.addFlag("cut_off", "1 while the node hears from no peer.", status.CutOffMs > 0)
	renderFailureCount := 0
	for _, renderer := range status.Renderers {
		if renderer.Failure != "" {
			renderFailureCount++
		}
	}
	w.addGauge("renderers", "Files of epilog render that are registered at the node.", float64(len(status.Renderers)))
	w.addGauge("renderers_failing", "Those whose last update failed, or that no longer report; each is an alarm.",
		float64(renderFailureCount))
	w.addGauge("disk_used_bytes", "Size of the node's data.", float64(status.Disk.UsedBytes))
	w.addGauge("disk_free_bytes", "Space available in the data directory.", float64(status.Disk.FreeBytes))
	w.addFlag("disk_failing", "1 while the node cannot write, or has found damage.", status.Disk.Error != "")
}

func writeService(w sampleWriter, stats service.Stats) {
	w.addGauge("client_watches", "Open watches of all protocols.", float64(stats.OpenWatches))
	w.addGauge("client_reserved_bytes", "Memory reserved for requests and responses.", float64(stats.ReservedBytes))
	w.addFlag("memory_pressure", "1 while the node refuses and disconnects clients for lack of memory.",
		stats.HasMemoryPressure)
	w.addCounter("client_authentication_failures_total", "Requests with an unknown or revoked token.",
		uint64(stats.AuthenticationFailures))
	w.addCounter("client_budget_refusals_total", "Requests refused for lack of memory budget.",
		uint64(stats.BudgetRefusals))
}

func writeStore(w sampleWriter, stats *store.Stats) {
	w.addGauge("store_base_keys", "User keys in the newest checkpoint.", float64(stats.BaseKeys))
	w.addGauge("store_base_bytes", "Size of the newest checkpoint.", float64(stats.BaseBytes))
	w.addGauge("store_paging_index_bytes", "Indexes held in memory while the checkpoint exceeds it, or else 0.",
		float64(stats.PagingIndexBytes))
	w.addGauge("store_delta_bytes", "Size of the values put since the checkpoint.", float64(stats.DeltaBytes))
	w.addGauge("store_delta_memory_bytes", "Anonymous memory that holds and indexes those changes.",
		float64(stats.DeltaMemoryBytes))
	w.addGauge("store_log_bytes", "Size of the retained log.", float64(stats.LogBytes))
	w.addGauge("store_open_stagings", "Large transactions that have not committed yet.", float64(stats.OpenStagings))
	w.addCounter("store_checkpoints_total", "Checkpoints written.", stats.CheckpointsWritten)
	w.addCounter("store_checkpoints_copied_total", "Those of them that a follower copied from its upstream.",
		stats.CheckpointsCopied)
	w.addCounter("store_checkpoint_written_bytes_total", "Bytes of chunks that checkpoints wrote.",
		stats.CheckpointBytes)
	w.addCounter("store_chunk_repairs_total", "Times that damaged chunks were replaced from peers.", stats.ChunkRepairs)
	w.addGauge("store_last_checkpoint_duration_seconds", "Time that the last checkpoint took.",
		stats.LastCheckpointDuration.Seconds())
	w.addFlag("store_checkpoint_pending", "1 while a marked checkpoint is not written.", stats.IsCheckpointPending)
	w.addCounter("store_scrubbed_bytes_total", "Bytes that the scrubber has verified.", stats.ScrubbedBytes)
	w.addCounter("store_local_repairs_total", "Rebuilds from the node's own chunks and log.", stats.LocalRepairs)
}

func writeGossip(w sampleWriter, stats *gossip.Stats) {
	w.addGauge("gossip_parents", "Peers that push the log to the node.", float64(len(stats.Parents)))
	w.addGauge("gossip_children", "Peers to which the node pushes the log.", float64(stats.ChildCount))
	w.addFlag("gossip_busy", "1 while the node leaves relaying to peers with more spare CPU.", stats.IsBusy)
	w.addGauge("gossip_loss_ratio", "Fraction of shards that are lost at random.", stats.Loss)
	w.addGauge("gossip_receive_bytes_per_second", "Rate at which gossip receives the log.", stats.Link.ReceiveRate)
	w.addGauge("gossip_log_bytes_per_second", "Rate at which the log grows at the peers.", stats.Link.LogRate)
	w.addFlag("gossip_push_suspended", "1 while the node pulls the log in order, because push loses too much.",
		stats.Link.IsPushSuspended)
	w.addGauge("gossip_buffered_bytes", "Memory of held and partly received blocks.", float64(stats.BufferedBytes))
	w.addFlag("gossip_diverged", "1 while the peers' signed log does not follow the local one.", stats.IsDiverged)
	w.addCounter("gossip_blocks_received_total", "Verified blocks from peers.", stats.BlocksReceived)
	w.addCounter("gossip_block_bytes_received_total", "Compressed size of the verified blocks from peers.",
		stats.BlockBytesReceived)
	w.addCounter("gossip_blocks_repaired_total", "Blocks that needed a pull.", stats.BlocksRepaired)
	w.addCounter("gossip_transfers_dropped_total", "Pushes and pulls beyond the uplink's rate.",
		stats.PushesDropped+stats.PullsDropped)
	w.addCounter("gossip_parents_lost_total", "Stripes whose parent failed.", stats.ParentsLost)
	w.addCounter("gossip_jumps_total", "Gaps that were left to catch-up.", stats.Jumps)
	w.addCounter("gossip_invalid_blocks_total", "Blocks that failed verification.", stats.InvalidBlocks)
	w.addCounter("gossip_hash_mismatches_total", "Observations of two hashes at one log position.",
		stats.HashMismatches)
}

func writePrefetch(w sampleWriter, stats *prefetch.Stats) {
	w.addCounter("prefetch_received_bytes_total", "Bytes of large transactions fetched ahead of the log.",
		stats.ReceivedBytes)
	w.addCounter("prefetch_served_bytes_total", "Such bytes passed on to peers.", stats.ServedBytes)
	w.addGauge("prefetch_held_bytes", "Memory of such bytes.", float64(stats.HeldBytes))
	w.addCounter("prefetch_skipped_blocks_total", "Blocks left to catch-up because such bytes were missing.",
		stats.SkippedBlocks)
}

func writeCatchup(w sampleWriter, stats *catchup.Stats, progress *apitypes.Catchup) {
	var remainingBytes int64
	if progress != nil {
		remainingBytes = max(progress.TotalBytes-progress.DoneBytes, 0)
	}
	w.addFlag("catchup_active", "1 while the node fetches a log range or a snapshot.", progress != nil)
	w.addGauge("catchup_remaining_bytes", "Bytes left in the current transfer.", float64(remainingBytes))
	w.addCounter("catchup_snapshots_installed_total", "Snapshots installed.", stats.Receiver.SnapshotsInstalled)
	w.addCounter("catchup_received_bytes_total", "Snapshot and log bytes fetched from peers.",
		stats.Receiver.ReceivedBytes)
	w.addCounter("catchup_served_bytes_total", "Snapshot and log bytes sent to peers.", stats.Source.ServedBytes)
	w.addCounter("catchup_refused_transfers_total", "Requests of peers that were refused as busy.",
		stats.Source.RefusedTransfers)
	w.addCounter("catchup_invalid_responses_total", "Responses of peers that failed verification.",
		stats.Receiver.InvalidResponses)
}

func writeMembership(w sampleWriter, stats *membership.Stats) {
	w.addGauge("membership_alive_members", "Members that the failure detector considers alive.",
		float64(stats.AliveMembers))
	w.addGauge("membership_dead_members", "Members that the failure detector considers dead.",
		float64(stats.DeadMembers))
	w.addCounter("membership_suspicions_total", "Failed probes of this node.", stats.Suspicions)
}

func writeTransport(w sampleWriter, stats *transport.Stats, socket string) {
	labels := []string{"socket", socket}
	w.addGauge("transport_sessions", "Peers with an open session.", float64(stats.Sessions), labels...)
	w.addCounter("transport_sent_bytes_total", "UDP payload bytes sent.", stats.BytesSent, labels...)
	w.addCounter("transport_received_bytes_total", "UDP payload bytes received.", stats.BytesReceived, labels...)
	w.addCounter("transport_sent_packets_total", "UDP packets sent.", stats.PacketsSent, labels...)
	w.addCounter("transport_received_packets_total", "UDP packets received.", stats.PacketsReceived, labels...)
	w.addCounter("transport_rejected_packets_total", "Packets that were malformed, forged or replayed.",
		stats.PacketsRejected, labels...)
	w.addCounter("transport_send_errors_total", "Batches of packets that the kernel refused.", stats.SendErrors,
		labels...)
	w.addCounter("transport_retransmissions_total", "Shards sent because parity did not cover a loss.",
		stats.Retransmissions, labels...)
	w.addCounter("transport_rejected_handshakes_total", "Handshakes that failed authentication.",
		stats.HandshakesRejected, labels...)
}

func writeConsensus(w sampleWriter, stats *consensus.Stats, status *consensus.Status) {
	w.addFlag("consensus_is_leader", "1 on the leader.", status.IsLeader)
	w.addFlag("consensus_has_leader", "1 if the voter knows a leader.", status.Leader.Name != "")
	w.addGauge("consensus_members", "Voters and learners in the configuration.", float64(len(status.Members)))
	w.addGauge("consensus_term", "The Raft term.", float64(status.Term))
	w.addCounter("consensus_leader_changes_total", "Terms in which the voter saw a leader.", stats.LeaderChanges)
	w.addCounter("consensus_committed_blocks_total", "Blocks committed.", stats.CommittedBlocks)
	w.addCounter("consensus_recoveries_total", "Times that the voter gave up its Raft ID to rejoin.", stats.Recoveries)
	w.addGauge("consensus_retained_bytes", "Size of the retained Raft entries.", float64(stats.RetainedBytes))
	w.addCounter("consensus_disk_writes_total", "Synced writes of the write-ahead log.", stats.DiskWrites)
	w.addCounter("consensus_disk_errors_total", "Failed writes of the write-ahead log.", stats.DiskErrors)
	w.addSample(prometheus.CounterValue, "consensus_disk_write_seconds_total",
		"Time spent in synced writes of the write-ahead log.", stats.DiskWriteTime.Seconds(), nil)
}
