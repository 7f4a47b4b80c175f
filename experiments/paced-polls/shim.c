// Paces the event loops of any build, for trying a beat without compiling: see README.md.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned *lab; static int role=-1; static int (*real)(int,struct epoll_event*,int,int);
static __thread long woke;
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
__attribute__((constructor)) static void init(int argc,char**argv){
  real=dlsym(RTLD_NEXT,"epoll_wait");
  if(argc>1) role=!strcmp(argv[1],"serve")?0:!strcmp(argv[1],"store")?1:-1;
  if(role>=0){int fd=open(getenv("LAB"),O_RDONLY); lab=mmap(0,4096,PROT_READ,MAP_SHARED,fd,0); close(fd);}
}
int epoll_wait(int fd,struct epoll_event*e,int n,int t){
  if(role<0||t==0) return real(fd,e,n,t);
  long rest=woke+lab[role]*1000L-now();
  if(rest>100000){struct timespec s={0,rest-50000};nanosleep(&s,0); int r=real(fd,e,n,0); if(r||t>0&&t*1000000L<rest){woke=now();return r;}}
  int r=real(fd,e,n,t); woke=now(); return r;
}
