package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// largestMember sends the most transfers. In member-failover it has the only secondary node.
const largestMember = 0

// buildMemberFailover kills, pauses and cuts off first the primary and then the secondary, so that every fault
// hits the node to which the previous one moved the traffic. Each lasts half of its interval.
func buildMemberFailover(spec labnet.Spec, start, end time.Duration) (faults []labnet.Fault) {
	actionPairs := [][2]string{{labnet.ActionKill, labnet.ActionRestart}, {labnet.ActionPause, labnet.ActionResume}, {labnet.ActionPartition, labnet.ActionHeal}}
	for _, actions := range actionPairs {
		for _, node := range []int{largestMember, spec.NodeCount + largestMember} {
			onset, repair := labnet.Fault{Action: actions[0]}, labnet.Fault{Action: actions[1]}
			if onset.Action == labnet.ActionPartition {
				onset.Sides = [][]int{{node}, slices.Delete(listMemberRange(0, spec.NodeCount+spec.SecondaryCount), node, node+1)}
			} else {
				onset.Members, repair.Members = []int{node}, []int{node}
			}
			faults = append(faults, onset, repair)
		}
	}
	for index := range faults {
		faults[index].AtSeconds = (start + (end-start)*time.Duration(index)/time.Duration(len(faults))).Seconds()
	}
	return faults
}

// findMemberOutages excuses no transfer of a member that has a secondary node.
func findMemberOutages(spec labnet.Spec) [][]outage {
	memberCount := spec.NodeCount
	spec.NodeCount += spec.SecondaryCount
	outages := findOutages(spec)[:memberCount]
	clear(outages[:spec.SecondaryCount])
	return outages
}

// connectFailoverClient gives the largest member a client of both of its nodes, or of a load balancer in front of them.
func (r *run) connectFailoverClient(ctx context.Context, secondary devnet.Node, tlsConfig *tls.Config) (stop func(), err error) {
	primary := r.nodes[largestMember]
	config := client.Config{Node: primary.endpoint, HTTPClient: newHTTPClient(tlsConfig)}
	stop = config.HTTPClient.CloseIdleConnections
	if r.options.LoadBalancerFile == "" {
		config.SecondaryNodes = []client.Endpoint{{URL: secondary.APIURL, Token: secondary.APIToken}}
	} else {
		config.Node.URL, stop, err = r.startLoadBalancer(ctx, primary.endpoint.URL, secondary.APIURL)
		if err != nil {
			return nil, fmt.Errorf("--haproxy: %w", err)
		}
	}
	primary.failoverClient, err = client.New(config)
	if err == nil {
		_, err = primary.failoverClient.GetStatus(ctx) // Its retries wait for the load balancer to listen.
	}
	if err != nil {
		stop()
	}
	return stop, err
}

// submitWithFailover always waits for finality, because an acknowledged transfer is only on the disk of the node
// that may fail. The client repeats requests, so a retryable refusal leaves the outcome of an earlier attempt unknown.
func (d *driver) submitWithFailover(ctx context.Context, target *node, indexes []uint32) ([]client.Result, error) {
	var transfers []client.TransferRequest
	for _, index := range indexes {
		transfers = append(transfers, buildTransferRequest(d.record.Workload, d.getRequest(index)))
	}
	results, err := target.failoverClient.SubmitTransfers(ctx, transfers, client.Options{Wait: true, OmitMemos: true})
	if err != nil || slices.ContainsFunc(results, func(result client.Result) bool { return result.Error != nil && result.Error.IsRetryable }) {
		return nil, errors.New("no node of the member gave a terminal response")
	}
	return results, nil
}

func (d *driver) addFailoverFigures(report *Report) {
	var slowestPayment, slowestCredit time.Duration
	isApplied := d.findAppliedNumbers()
	for index := range uint32(len(d.responseTimes)) {
		request := d.getRequest(index)
		if request.Debtor == largestMember {
			slowestPayment = max(slowestPayment, getLatency(request, d.responseTimes[index]))
		}
		if request.Creditor == largestMember && request.Number == index && isApplied[index] {
			slowestCredit = max(slowestCredit, getLatency(request, timestamp(d.creditorEventTimes[index].Load())))
		}
	}
	report.addFigure("slowest payment of the largest member, s", getSecondsBetween(0, slowestPayment), d.scenario.failover)
	report.addFigure("slowest credit of the largest member, s", getSecondsBetween(0, slowestCredit), d.scenario.failover)
}
