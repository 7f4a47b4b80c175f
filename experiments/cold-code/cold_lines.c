// What a line of code costs after a short sleep, by how it is spread over pages. x86-64 only:
//   cc -O1 cold_lines.c -o cold_lines && ./cold_lines
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { LINES = 2000, ROUNDS = 200, LINE = 64, PAGE = 4096, HUGE_PAGE = 2 << 20, TEXT = 128 << 20 };
enum { JUMP = 0xe9, JUMP_BYTES = 5, RETURN = 0xc3 };

static double nanos(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e9 + now.tv_nsec;
}

// Jumps through the lines in random order. Each page holds `per_page` of them, and pages are `gap` apart.
static double time_a_line(int huge, int per_page, int gap, int sleep_micros) {
    char *mapped = mmap(0, TEXT + HUGE_PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *text = mapped + -(size_t)mapped % HUGE_PAGE, *lines[LINES];
    madvise(text, TEXT, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    for (int i = 0, stride = PAGE / LINE / per_page; i < LINES; i++) {
        int page = i / per_page, other = rand() % (i + 1);
        lines[i] = lines[other];
        lines[other] = text + (size_t)page * gap * PAGE + (i % per_page * stride + page * 7 % stride) * LINE;
    }
    for (int i = 0; i + 1 < LINES; i++) {
        int distance = lines[i + 1] - lines[i] - JUMP_BYTES;
        *lines[i] = JUMP;
        memcpy(lines[i] + 1, &distance, sizeof distance);
    }
    *lines[LINES - 1] = RETURN;
    double total = 0;
    for (int round = 0; round < ROUNDS; round++) {
        if (sleep_micros) usleep(sleep_micros);
        double began = nanos();
        ((void (*)(void))lines[0])();
        total += nanos() - began;
    }
    munmap(mapped, TEXT + HUGE_PAGE);
    return total / ROUNDS / LINES;
}

int main(void) {
    const int layouts[][2] = {{1, 13}, {4, 40}, {4, 1}, {32, 1}};
    for (int i = 0; i < 4; i++) {
        int per_page = layouts[i][0], gap = layouts[i][1];
        printf("%2d lines a page, every %2d pages: in a loop %.0f ns, after 2 ms %.0f, on huge pages %.0f\n", per_page, gap,
               time_a_line(0, per_page, gap, 0), time_a_line(0, per_page, gap, 2000), time_a_line(1, per_page, gap, 2000));
    }
}
