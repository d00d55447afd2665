package promisecheck

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func (r *recorder) readReservations(ctx context.Context, node int) {
	var page client.ReservationPage
	source, err := r.sendRequest(ctx, node, "/v1/reservations", nil, &page)
	if err != nil {
		return
	}
	item := reservationReport{origin: source, ledgerSize: int64(page.Checkpoint.LedgerSize)}
	for index := range page.Reservations {
		reserved := convertOperation(&page.Reservations[index])
		item.positions = append(item.positions, reserved.position)
		appendRecord(r, &r.reports, report{source, entry{state: reserved}})
	}
	r.recordCheckpoint(source, page.Checkpoint)
	appendRecord(r, &r.reservations, item)
}

// probeCursor opens a stream at the latest position, beyond the ledger, or with a cursor of another ledger.
func (r *recorder) probeCursor(ctx context.Context, node int, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cursors := []string{client.CursorLatest, "1000000000000", "0-0-00000000"}
	probe := cursorReport{origin: &origin{node: node, sentAt: time.Now()}, cursor: cursors[random.IntN(len(cursors))]}
	opened, err := r.openRequest(ctx, node, apiRequest{path: "/v1/events?cursor=" + probe.cursor})
	if err != nil {
		return
	}
	defer opened.Body.Close()
	probe.isAccepted = opened.StatusCode == http.StatusOK
	for reader := bufio.NewReader(opened.Body); probe.isAccepted && !strings.HasSuffix(probe.firstMessage, "\n\n"); {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		probe.firstMessage += line
	}
	appendRecord(r, &r.cursors, probe)
}

// readFinalState reads every account, and the member's whole history from each node that has lost a disk or prunes.
func (r *recorder) readFinalState(ctx context.Context, deadline time.Time) {
	var readers sync.WaitGroup
	schedules := buildSchedules(&r.record)
	var runningNodes []int
	for _, node := range r.honestNodes {
		if schedules[node].isDown {
			continue
		}
		runningNodes = append(runningNodes, node)
		if len(schedules[node].diskLosses) > 0 || r.retention > 0 {
			replay := &historyReport{}
			r.histories[node] = replay
			readers.Go(func() { r.readHistory(ctx, node, replay, deadline) })
		}
	}
	readers.Wait()
	r.closingBalanceIndex = len(r.balances)
	for index, node := range runningNodes {
		readers.Go(func() {
			for memberIndex := index; memberIndex < len(r.honestMembers); memberIndex += len(runningNodes) {
				for _, target := range r.accounts[r.honestMembers[memberIndex]] {
					r.readBalance(ctx, node, target)
				}
			}
		})
	}
	readers.Wait()
}

// readHistory repeats requests without progress until deadline, because the node fills a gap in the background.
func (r *recorder) readHistory(ctx context.Context, node int, replay *historyReport, deadline time.Time) {
	member, cursor := r.getMember(node), ""
	for {
		previousPosition := replay.position
		cursor = r.readEvents(ctx, node, member, &replay.stream, cursor, 2*time.Second)
		isOverdue := replay.position == previousPosition && time.Now().After(deadline)
		if replay.position >= r.settledSize || isOverdue || devnet.Sleep(ctx, statusInterval) != nil {
			break
		}
	}
	for _, target := range r.accounts[member] {
		if err := r.readStatement(ctx, node, target, 0); err != nil {
			replay.statementErr = fmt.Errorf("the statement of %v: %w", target.Value(), err)
		}
	}
}
